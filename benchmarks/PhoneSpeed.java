import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** The Java half of phone_codes.py, which writes the folder that this reads. */
public final class PhoneSpeed {
    static volatile Object kept;

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        Safetensors.Wire wire = Safetensors.Wire.valueOf(args[2].toUpperCase());
        List<Json> specs = Json.parse(Files.readAllBytes(folder.resolve("layer.json"))).get("tensors").items();
        byte[] file = Files.readAllBytes(folder.resolve(args[1]));
        time("hash a download", 24, layer -> kept = Blake3.hex(file));
        time("decode", 24, layer -> kept = Safetensors.read(file, specs));
        List<Safetensors.Tensor> deltas = new ArrayList<>();
        for (int layer = 0; layer < 4; layer++) {
            for (var tensor : Safetensors.read(file, specs)) {
                deltas.add(new Safetensors.Tensor(layer + tensor.name(), tensor.shape(), tensor.values()));
            }
        }
        time("encode", 1, once -> kept = Safetensors.write(deltas, Map.of("examples", "1"), wire));
        byte[] body = (byte[]) kept;
        time("hash an upload", 1, once -> kept = Blake3.hex(body));
    }

    /** A phone runs each step once, before the compiler has warmed up, so the first run is given too. */
    private static void time(String step, int calls, IntConsumer call) {
        double[] ms = new double[3];
        for (int run = 0; run < ms.length; run++) {
            long started = System.nanoTime();
            for (int i = 0; i < calls; i++) call.accept(i);
            ms[run] = Math.round((System.nanoTime() - started) / 1e5) / 10.0;
        }
        System.out.println(new Json(Map.of("step", step, "first_ms", ms[0], "best_ms", Arrays.stream(ms).min().getAsDouble())));
    }
}
