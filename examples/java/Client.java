import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;

/** The phone's side of docs/protocol.md: check in, download, upload, and the rules for trying again. */
final class Client {
    private static final int MAX_ATTEMPTS = 30;
    /** Until an answer's headers. An upload's include the time to send its body. */
    private static final Duration PATIENCE = Duration.ofSeconds(30), UPLOAD_PATIENCE = Duration.ofMinutes(5);

    /** The server said no, with a reason code. */
    static final class Refusal extends Exception {
        final String reason;
        final Json retryAfterSeconds;
        final int uploadOffset;

        Refusal(Json body, int uploadOffset) {
            super(body.get("reason").text() + ": " + body.get("message").text());
            this.reason = body.get("reason").text();
            this.retryAfterSeconds = body.get("retry_after_s");
            this.uploadOffset = uploadOffset;
        }
    }

    private interface Attempt<T> {
        T against(URI server) throws IOException, InterruptedException, Refusal;
    }

    /** Only `files` follows redirects, as a CDN may ask: its requests hold no credential. */
    private final HttpClient http, files;
    private final List<URI> servers;
    private final String token, manifestKey;
    private int current;
    private long seenVersion; // Not an int: a restore from backup makes version numbers jump past 2^40.
    /** When the phone is wanted next, however its round goes. An app saves it, and schedules its next run for then. */
    Instant nextCheckIn = Instant.EPOCH;

    Client(List<URI> servers, String token, String manifestKey, SSLContext tls) {
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls)
                .connectTimeout(Duration.ofSeconds(10));
        this.http = builder.build();
        this.files = builder.followRedirects(HttpClient.Redirect.NORMAL).build();
        this.servers = servers;
        this.token = token;
        this.manifestKey = manifestKey;
    }

    /** Checks in at the times that the servers name, until invited. An app would leave the waiting to the system's job scheduler. */
    Json invitation(int budget) throws IOException, InterruptedException, Refusal {
        while (true) {
            Thread.sleep(Math.max(0, Duration.between(Instant.now(), nextCheckIn).toMillis()));
            byte[] body = new Json(Map.of("profile", Map.of("budget", budget), "seen_version", seenVersion)).bytes();
            Json answer = retrying(server -> json(request(server.resolve("/v1/check-in"), token)
                    .header("Content-Type", "application/json").POST(BodyPublishers.ofByteArray(body))));
            if (answer.get("status").text().equals("invited")) {
                Json rest = answer.get("next_check_in_s"); // An older server sends none.
                nextCheckIn = Instant.now().plusMillis(rest.isNull() ? 0 : millis(rest.number()));
                return answer;
            }
            System.err.println("told to come back: " + answer.get("reason").text());
            nextCheckIn = Instant.now().plusMillis(millis(between(answer.get("after_s").number(), answer.get("before_s").number())));
        }
    }

    /** The manifest of the version to train. Its signature vouches for every file that it names. */
    Json manifest(Json invitation) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        Json base = invitation.get("base");
        byte[] bytes = download(invitation, base.get("manifest").text());
        if (!Keyring.isSigned(manifestKey, base.get("signature").text(), bytes)) {
            throw new GeneralSecurityException("the manifest was not signed with the manifest key");
        }
        Json manifest = Json.parse(bytes);
        if (manifest.get("format").integer() != 1) throw new IOException("unknown manifest format " + manifest.get("format"));
        long version = manifest.get("version").whole();
        if (version != base.get("version").whole() || version < seenVersion) {
            throw new GeneralSecurityException("the manifest is for another version: " + version);
        }
        seenVersion = version;
        return manifest;
    }

    byte[] download(Json invitation, String name) throws IOException, InterruptedException, Refusal {
        Json suffix = invitation.get("files_suffix"); // Some CDNs cache only by extension.
        String address = invitation.get("files_url").text() + name + (suffix.isNull() ? "" : suffix.text());
        var held = new ByteArrayOutputStream();
        return retrying(server -> {
            var request = HttpRequest.newBuilder(server.resolve(address)).timeout(PATIENCE);
            if (held.size() > 0) request.header("Range", "bytes=" + held.size() + "-");
            var transfer = new Transfer(files, request.build());
            int status = transfer.response.statusCode();
            if (status != 200 && status != 206 && status != 416) throw refusal(transfer);
            if (status != 206) held.reset();
            transfer.readInto(held);
            byte[] bytes = held.toByteArray();
            if (name.endsWith("." + Blake3.hex(bytes))) return bytes;
            // With no length, a cut answer looks whole. Asking for the rest tells: 416 means that there is none.
            if (status == 416 || transfer.response.headers().firstValue("Content-Length").isPresent()) held.reset();
            throw new IOException(name + " does not match its hash");
        });
    }

    /** Returns the receipt. Every attempt asks first, so the body moves only when, and as far as, it is missing. */
    Json upload(Json invitation, byte[] body) throws IOException, InterruptedException, Refusal {
        String ticket = invitation.get("ticket").text(), path = "/v1/updates/" + Blake3.hex(body);
        return retrying(server -> {
            int offset;
            try {
                return json(request(server.resolve(path), ticket));
            } catch (Refusal refusal) {
                if (!refusal.reason.equals("not_received")) throw refusal;
                offset = refusal.uploadOffset;
            }
            var rest = BodyPublishers.ofByteArray(body, offset, body.length - offset);
            var request = request(server.resolve(path), ticket).timeout(UPLOAD_PATIENCE);
            return json(offset == 0 ? request.PUT(rest) : request.header("Upload-Offset", "" + offset).method("PATCH", rest));
        });
    }

    private <T> T retrying(Attempt<T> attempt) throws IOException, InterruptedException, Refusal {
        for (int attempts = 1; ; attempts++) {
            double waitSeconds = Math.min(0.1 * Math.pow(2, attempts), 30);
            try {
                return attempt.against(servers.get(current));
            } catch (Refusal refusal) {
                if (refusal.retryAfterSeconds.isNull() || attempts == MAX_ATTEMPTS) throw refusal;
                System.err.println("trying again after " + refusal.getMessage());
                waitSeconds = refusal.retryAfterSeconds.number();
                current = (current + 1) % servers.size();
            } catch (IOException failure) {
                if (attempts == MAX_ATTEMPTS) throw failure;
                System.err.println("trying again after " + failure);
                // Only this server holds the start of a cut upload, so it gets a second chance.
                if (attempts % 2 == 0) current = (current + 1) % servers.size();
            }
            Thread.sleep(millis(between(waitSeconds, 1.5 * waitSeconds)));
        }
    }

    private static HttpRequest.Builder request(URI address, String credential) {
        return HttpRequest.newBuilder(address).timeout(PATIENCE).header("Authorization", "Bearer " + credential);
    }

    private Json json(HttpRequest.Builder request) throws IOException, InterruptedException, Refusal {
        var transfer = new Transfer(http, request.build());
        if (transfer.response.statusCode() != 200) throw refusal(transfer);
        return parse(transfer.body());
    }

    private static Refusal refusal(Transfer transfer) throws IOException, InterruptedException {
        byte[] body = transfer.body();
        int status = transfer.response.statusCode();
        var headers = transfer.response.headers();
        if (headers.firstValue("Layerfold-Reason").isPresent()) {
            return new Refusal(parse(body), (int) headers.firstValueAsLong("Upload-Offset").orElse(0));
        }
        if (status / 100 != 4 || status == 408 || status == 429) throw new IOException("status " + status + " with no reason");
        return new Refusal(new Json(Map.of("reason", "bad_request", "message", "status " + status)), 0);
    }

    /** An answer that is not JSON comes from something in between, such as a proxy, and is worth a retry. */
    private static Json parse(byte[] body) throws IOException {
        try {
            return Json.parse(body);
        } catch (IllegalArgumentException notJson) {
            throw new IOException("an answer that is not JSON", notJson);
        }
    }

    private static double between(double from, double to) {
        return from + ThreadLocalRandom.current().nextDouble() * (to - from);
    }

    private static long millis(double seconds) {
        return (long) (1000 * seconds);
    }
}
