import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Takes part in one round and prints the receipt. */
public final class Phone {
    private static final int BUDGET_LAYERS = 2, EXAMPLES = 12;
    private static final double MAX_DELTA = 1e-7;

    public static void main(String[] args) throws InterruptedException {
        String token = System.getenv("LAYERFOLD_TOKEN");
        if (token == null || args.length < 2 || args.length > 3) {
            System.err.println("usage: LAYERFOLD_TOKEN=TOKEN java Phone URL[,URL...] root:ROOT_KEY[:CLUSTER]|MANIFEST_KEY [CA_FILE]");
            System.exit(2);
        }
        try {
            List<URI> servers = Arrays.stream(args[0].split(",")).map(URI::create).toList();
            var trust = new Trust(args[1], args.length == 3 ? Files.readString(Path.of(args[2])) : null);
            System.out.println(takePart(new Client(servers, token.strip(), trust, BUDGET_LAYERS)));
        } catch (Client.Refusal | IOException | GeneralSecurityException failure) {
            System.err.println(failure);
            System.exit(1);
        }
    }

    private static Json takePart(Client client)
            throws IOException, InterruptedException, Client.Refusal, GeneralSecurityException {
        Json invitation = client.invitation();
        System.err.println("the next check-in is due at " + client.nextCheckIn);
        requirePrivacy(invitation.get("budget"));
        Json manifest = client.manifest;
        System.err.println("training version " + manifest.get("version").whole());
        List<Safetensors.Tensor> deltas = new ArrayList<>();
        Json recipe = invitation.get("recipe");
        for (int layer : cheapestLayers(invitation)) {
            String file = fileName(manifest.get("layers").items().get(layer), recipe.get("precision").text());
            List<Json> tensors = manifest.get("layout").get("layers").items().get(layer).get("tensors").items();
            for (var weights : Safetensors.read(client.download(invitation, file), tensors)) deltas.add(train(weights));
        }
        Safetensors.Wire wire = !"int4".equals(recipe.get("wire").text()) ? Safetensors.Wire.FLOAT32
                : Boolean.TRUE.equals(recipe.get("factors").value()) ? Safetensors.Wire.FACTORED : Safetensors.Wire.INT4;
        int examples = invitation.get("budget").isNull() ? EXAMPLES : 1; // Its digits would show in the size.
        return client.upload(invitation, Safetensors.write(deltas, Map.of("examples", "" + examples), wire));
    }

    /** With -Dlayerfold.maxEpsilon, the phone takes part in no round whose privacy budget is looser or missing. */
    private static void requirePrivacy(Json budget) throws GeneralSecurityException {
        String most = System.getProperty("layerfold.maxEpsilon");
        if (most == null) return;
        if (budget.isNull() || !(budget.get("epsilon").number() <= Double.parseDouble(most) && budget.get("delta").number() <= MAX_DELTA)) {
            throw new GeneralSecurityException("the round has no privacy budget within epsilon " + most + " at delta " + MAX_DELTA);
        }
    }

    /** A layer that an older release stored has no 6-bit file, and an older server sends no recipe. */
    private static String fileName(Json files, String precision) {
        if ("int6".equals(precision) && files.get("int6").isNull()) precision = "bfloat16";
        boolean isKnown = "int6".equals(precision) || "bfloat16".equals(precision);
        return files.get(isKnown ? precision : "float32").get("name").text();
    }

    private static List<Integer> cheapestLayers(Json invitation) {
        List<Json> prices = invitation.get("prices").items();
        return IntStream.range(0, prices.size()).boxed().sorted(Comparator.comparingDouble(i -> prices.get(i).number()))
                .limit(Math.min(BUDGET_LAYERS, invitation.get("max_layers").integer())).toList();
    }

    /** Where an app runs its own trainer. This one only decays the weights by 1/1024, and returns the change. */
    private static Safetensors.Tensor train(Safetensors.Tensor weights) {
        float[] delta = new float[weights.values().length];
        for (int i = 0; i < delta.length; i++) delta[i] = -weights.values()[i] / 1024;
        return new Safetensors.Tensor(weights.name(), weights.shape(), delta);
    }
}
