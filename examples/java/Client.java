import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpTimeoutException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLException;

/** The phone's side of docs/protocol.md: check in, download, upload, and the rules for trying again. */
final class Client {
    private static final int MAX_ATTEMPTS = 30, MAX_STAYS = 3, TIMES_ASKED_AGAIN = 2;
    /** Until an answer's headers. A CDN may first have to fetch the file, and an upload to send its body. */
    private static final Duration PATIENCE = Duration.ofSeconds(30), UPLOAD_PATIENCE = Duration.ofMinutes(5);
    /** The same for a short call. It doubles with every third time-out, up to PATIENCE. */
    private static final long FIRST_PATIENCE_SECONDS = 4;
    /** Another server may answer otherwise. After any other reason the same one is best: it may hold a cut upload's start. */
    private static final Set<String> ABOUT_ONE_SERVER = Set.of("behind", "overloaded", "draining", "unavailable", "maker_full");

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

    private final List<URI> servers;
    private final String token;
    private final Trust trust;
    private final int budget;
    private int current, timeOuts;
    private long seenVersion; // Not an int: a restore from backup makes version numbers jump past 2^40.
    /** The attempt under way has begun to send an upload's body. */
    private boolean isSending;
    /** When the phone is wanted next, however its round goes. An app saves it, and schedules its next run for then. */
    Instant nextCheckIn = Instant.EPOCH;

    /** `budget` is how many layers the phone can train. */
    Client(List<URI> servers, String token, Trust trust, int budget) {
        this.servers = servers;
        this.token = token;
        this.trust = trust;
        this.budget = budget;
    }

    /** Checks in at the times that the servers name, until invited. An app would leave the waiting to the system's job scheduler. */
    Json invitation() throws IOException, InterruptedException, Refusal {
        while (true) {
            Thread.sleep(Math.max(0, Duration.between(Instant.now(), nextCheckIn).toMillis()));
            Json answer = retrying(this::checkIn);
            if (answer.get("status").text().equals("invited")) return answer;
            System.err.println("told to come back: " + answer.get("reason").text());
        }
    }

    private Json checkIn(URI server) throws IOException, InterruptedException, Refusal {
        byte[] body = new Json(Map.of("profile", Map.of("budget", budget), "seen_version", seenVersion)).bytes();
        Json answer = json(request(server.resolve("/v1/check-in"), token)
                .header("Content-Type", "application/json").POST(BodyPublishers.ofByteArray(body)));
        Json rest = answer.get("next_check_in_s"); // An older server's invitation has none.
        double waitSeconds = !answer.get("status").text().equals("invited") ? between(answer.get("after_s").number(), answer.get("before_s").number())
                : rest.isNull() ? 0 : rest.number();
        nextCheckIn = Instant.now().plusMillis(millis(waitSeconds));
        return answer;
    }

    /** The manifest of the version to train. Its signature vouches for every file that it names. */
    Json manifest(Json invitation) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        Json base = invitation.get("base");
        byte[] bytes = download(invitation, base.get("manifest").text());
        String path = "/v1/versions/" + base.get("version").whole();
        Json signed = base;
        for (int asked = 0; !trust.believes(signed.get("signature").text(), bytes); asked++) {
            if (asked == TIMES_ASKED_AGAIN || trust.rootKey == null) {
                throw new GeneralSecurityException("the manifest was not signed with the manifest key");
            }
            // The key may have been replaced since it signed. The new one must vouch for the same bytes.
            signed = retrying(server -> json(request(server.resolve(path), token)));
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
            var transfer = new Transfer(trust.files, request.build());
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

    /** Returns the receipt. */
    Json upload(Json invitation, byte[] body) throws IOException, InterruptedException, Refusal {
        return retrying(new Upload(invitation, body));
    }

    /** Every attempt asks first, so the body moves only when, and as far as, it is missing. */
    private final class Upload implements Attempt<Json> {
        private final byte[] body;
        private final String path;
        private Json invitation;
        private boolean wasBegun, hasCheckedInAgain;

        Upload(Json invitation, byte[] body) {
            this.invitation = invitation;
            this.body = body;
            path = "/v1/updates/" + Blake3.hex(body);
        }

        public Json against(URI server) throws IOException, InterruptedException, Refusal {
            try {
                return askAndSend(server);
            } catch (Refusal refusal) {
                if (!refusal.reason.equals("key_revoked") || hasCheckedInAgain || !takeNewTicket(server)) throw refusal;
                return askAndSend(server);
            }
        }

        private Json askAndSend(URI server) throws IOException, InterruptedException, Refusal {
            String ticket = invitation.get("ticket").text();
            int offset;
            try {
                return json(request(server.resolve(path), ticket));
            } catch (Refusal refusal) {
                if (!refusal.reason.equals("not_received")) throw refusal;
                offset = refusal.uploadOffset < body.length ? refusal.uploadOffset : 0;
            }
            var rest = BodyPublishers.ofByteArray(body, offset, body.length - offset);
            var request = request(server.resolve(path), ticket).timeout(UPLOAD_PATIENCE);
            // An offset, even 0, says that the body was begun before, and a full server takes those first.
            if (wasBegun || offset > 0) request.header("Upload-Offset", "" + offset).method("PATCH", rest);
            else request.PUT(rest);
            wasBegun = isSending = true;
            return json(request);
        }

        /** Without one, the old ticket still tells in the end whether an earlier attempt was counted. */
        private boolean takeNewTicket(URI server) throws IOException, InterruptedException {
            Json answer;
            try {
                answer = checkIn(server);
            } catch (Refusal refusal) {
                hasCheckedInAgain = refusal.retryAfterSeconds.isNull();
                return false;
            }
            hasCheckedInAgain = true;
            boolean suitsTheBody = answer.get("base").get("manifest").equals(invitation.get("base").get("manifest"))
                    && answer.get("private_layers").equals(invitation.get("private_layers"));
            if (!suitsTheBody) return false;
            invitation = answer;
            return true;
        }
    }

    private <T> T retrying(Attempt<T> attempt) throws IOException, InterruptedException, Refusal {
        for (int attempts = 1, stays = 0; ; attempts++) {
            double waitSeconds = Math.min(0.1 * Math.pow(2, attempts), 40);
            boolean shouldStay;
            isSending = false;
            try {
                return attempt.against(servers.get(current));
            } catch (Refusal refusal) {
                if (refusal.retryAfterSeconds.isNull() || attempts == MAX_ATTEMPTS) throw refusal;
                System.err.println("trying again after " + refusal.getMessage());
                waitSeconds = refusal.retryAfterSeconds.number();
                shouldStay = !ABOUT_ONE_SERVER.contains(refusal.reason);
            } catch (IOException failure) {
                if (attempts == MAX_ATTEMPTS) throw failure;
                System.err.println("trying again after " + failure);
                if (failure instanceof HttpTimeoutException) timeOuts++;
                if (failure instanceof SSLException) followNewAuthority();
                shouldStay = isSending; // Only this server holds the start of a cut upload.
            }
            stays = shouldStay && stays < MAX_STAYS ? stays + 1 : 0;
            if (stays == 0) current = (current + 1) % servers.size();
            Thread.sleep(millis(between(waitSeconds, 1.5 * waitSeconds)));
        }
    }

    private void followNewAuthority() throws InterruptedException {
        try {
            trust.refresh();
        } catch (IOException | GeneralSecurityException failure) {
            System.err.println("keeping the keyring after " + failure);
        }
    }

    private HttpRequest.Builder request(URI address, String credential) {
        long seconds = Math.min(FIRST_PATIENCE_SECONDS << Math.min(timeOuts / 3, 3), PATIENCE.toSeconds());
        return HttpRequest.newBuilder(address).timeout(Duration.ofSeconds(seconds)).header("Authorization", "Bearer " + credential);
    }

    private Json json(HttpRequest.Builder request) throws IOException, InterruptedException, Refusal {
        var transfer = new Transfer(trust.http, request.build());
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
