import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Properties;
import layerfold.OkHttp;
import layerfold.Phone;

/** As layerfold-phone, but through the Java binding, with its settings as properties. */
public final class App {
    public static void main(String[] arguments) throws Exception {
        Properties given = new Properties();
        given.load(new FileReader(arguments[1], UTF_8));
        Phone.Config config = new Phone.Config();
        config.urls.addAll(Arrays.asList(given.getProperty("urls").split(" ")));
        config.keepsOrder = true;
        config.rootKey = given.getProperty("root_key");
        config.cluster = given.getProperty("cluster");
        config.folder = new File(given.getProperty("folder"));
        config.appVersion = given.getProperty("app_version");
        config.runtime = given.getProperty("runtime");
        config.maxEpsilon = Double.parseDouble(given.getProperty("max_epsilon", "0"));
        config.patienceSeconds = Double.parseDouble(given.getProperty("patience_s", "0"));
        if (given.containsKey("voucher")) {
            config.voucher = given.getProperty("voucher");
            config.phoneKey = given.getProperty("phone_key");
            config.leastPhones = Integer.parseInt(given.getProperty("least_phones", "0"));
            String[] pins = given.getProperty("holders").split(" ");
            for (int i = 0; i < pins.length; i += 2) config.addHolder(pins[i], pins[i + 1]);
            if (!Phone.publicKeyOf(config.phoneKey).equals(given.getProperty("public_key"))) throw new AssertionError();
        }
        Phone.Task[] tasks = Arrays.stream(given.getProperty("models").split(" "))
                .map(model -> task(given, model)).toArray(Phone.Task[]::new);
        try (Phone phone = new Phone(config, new OkHttp())) {
            sun.misc.Signal.handle(new sun.misc.Signal("TERM"), signal -> phone.cancel());
            String token = given.getProperty("token");
            Phone.Result result = arguments[0].equals("turn") ? phone.turn(token, tasks)
                    : arguments[0].equals("drop") ? phone.dropReleasesBefore(null, Long.parseLong(given.getProperty("files_id")))
                    : given.containsKey("model") ? phone.fetchReleaseOf(token, given.getProperty("model"), null)
                    : phone.fetchRelease(token, null);
            print("model", result.model);
            print("status", result.status.name().toLowerCase());
            print("message", result.message);
            print("reason", result.reason);
            print("receipt", result.receipt.isEmpty() ? "null" : result.receipt);
            print("next_turn_s", result.nextTurnMillis / 1000.0);
            print("release", result.release);
            print("version", result.version);
            print("files_id", result.filesId);
            result.files.forEach(App::print);
        }
    }

    private static Phone.Task task(Properties given, String model) {
        Phone.Task task = new Phone.Task(filled -> read(given, filled));
        task.model = model.isEmpty() ? null : model;
        task.budget = Integer.parseInt(given.getProperty("budget-" + model, given.getProperty("budget")));
        task.batteryJoules = Double.parseDouble(given.getProperty("battery_joules", "0"));
        task.flopsPerJoule = Double.parseDouble(given.getProperty("flops_per_joule", "0"));
        task.memoryBytes = Long.parseLong(given.getProperty("memory_bytes", "0"));
        return task;
    }

    private static void read(Properties given, Phone.Task task) throws IOException {
        for (int i = 0; given.containsKey("text-" + i); i++) {
            String[] tokens = given.getProperty("text-" + i).split(" ");
            task.addText("text-" + i, Arrays.stream(tokens).mapToInt(Integer::parseInt).toArray(), null);
        }
        if (given.containsKey("read_fails")) throw new IOException(given.getProperty("read_fails"));
        if (given.containsKey("read_throws")) throw new OutOfMemoryError();
    }

    private static void print(String name, Object value) {
        System.out.println(name + " " + Base64.getEncoder().encodeToString(value.toString().getBytes(UTF_8)));
    }
}
