import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;

/** The phone's side of docs/protocol.md: check in, download, upload, and the rules for trying again. */
final class Client {
    private static final int MAX_ATTEMPTS = 30, MAX_STAYS = 3, TIMES_ASKED_AGAIN = 2, PROGRESS_BYTES = 16 << 10, UPLOAD_PASSES = 4;
    /** Until an answer's headers. A CDN may first have to fetch the file, and an upload to send its body. */
    private static final Duration PATIENCE = Duration.ofSeconds(30), UPLOAD_PATIENCE = Duration.ofMinutes(5);
    /** The same for a short call. It doubles with every third time-out, up to PATIENCE. */
    private static final long FIRST_PATIENCE_SECONDS = 4;
    private static final String OWN_FILES = "/v1/files/";
    /** Another server may answer otherwise. After any other reason the same one is best: it may hold a cut upload's start. */
    private static final Set<String> ABOUT_ONE_SERVER = Set.of("behind", "overloaded", "draining", "unavailable", "maker_full");

    /** A counted update gets these too, if its request was spoiled on the way or reached another cluster. */
    private static final Set<String> ABOUT_THE_REQUEST = Set.of("bad_ticket", "bad_request", "not_found", "conflict");

    /** The server said no, with a reason code. From `upload`, the update was not counted, unless it is `no_longer_known`. */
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

    /** Waiting will not mend this server, but another may serve. */
    private static final class Hopeless extends IOException {
        Hopeless(String message) { super(message); }
    }

    /** A part of the attempt has itself used up all attempts. */
    private static final class GivenUp extends IOException {
        GivenUp(String message) { super(message); }
    }

    private interface Attempt<T> {
        T against(URI server) throws IOException, InterruptedException, Refusal, GeneralSecurityException;
    }

    private final List<URI> servers;
    private final String token;
    private final Trust trust;
    private final int budget;
    private int current, timeOuts;
    /** Of the last invitation's base. Its signature vouches for every file that it names. */
    Json manifest;
    private String manifestName;
    private long seenVersion; // Not an int: a restore from backup makes version numbers jump past 2^40.
    /** The attempt under way has begun to send an upload's body, and from further on than the last at its server. */
    private boolean isSending, hasGotFurther;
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
    Json invitation() throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        while (true) {
            Thread.sleep(Math.max(0, Duration.between(Instant.now(), nextCheckIn).toMillis()));
            Json answer = retrying(this::checkIn);
            if (answer.get("status").text().equals("invited")) return answer;
            System.err.println("told to come back: " + answer.get("reason").text());
        }
    }

    private Json checkIn(URI server) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        byte[] body = new Json(Map.of("profile", Map.of("budget", budget), "seen_version", seenVersion)).bytes();
        Json answer = json(request(server.resolve("/v1/check-in"), token)
                .header("Content-Type", "application/json").POST(BodyPublishers.ofByteArray(body)));
        if (answer.get("status").text().equals("invited")) manifest = verifiedManifest(server, answer);
        Json rest = answer.get("next_check_in_s"); // An older server's invitation has none.
        double waitSeconds = !answer.get("status").text().equals("invited") ? between(answer.get("after_s").number(), answer.get("before_s").number())
                : rest.isNull() ? 0 : rest.number();
        nextCheckIn = Instant.now().plusMillis(millis(waitSeconds));
        return answer;
    }

    private Json verifiedManifest(URI server, Json invitation) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        Json base = invitation.get("base");
        if (invitation.get("round").whole() != base.get("version").whole() + 1) throw new Hopeless("the invitation is for another round");
        if (base.get("manifest").text().equals(manifestName) && base.get("version").whole() == seenVersion) return this.manifest;
        byte[] bytes;
        try {
            bytes = downloadManifest(invitation, base.get("manifest").text());
        } catch (Refusal | Hopeless failure) {
            throw new Hopeless("the invitation's manifest: " + failure.getMessage());
        } catch (IOException failure) {
            throw new GivenUp("the invitation's manifest: " + failure.getMessage());
        }
        String path = "/v1/versions/" + base.get("version").whole();
        Json signature = base.get("signature");
        for (int asked = 0; !believes(server, signature, bytes, Keyring::manifestKey); asked++) {
            if (asked == TIMES_ASKED_AGAIN || trust.rootKey == null) {
                throw new GeneralSecurityException("the manifest was not signed with the manifest key");
            }
            // The key may have been replaced since it signed. The new one must vouch for the same bytes.
            signature = retrying(any -> json(request(any.resolve(path), token))).get("signature");
        }
        Json manifest = Json.parse(bytes);
        if (manifest.get("format").integer() != 1) throw new IOException("unknown manifest format " + manifest.get("format"));
        long version = manifest.get("version").whole();
        if (version != base.get("version").whole() || version < seenVersion) {
            throw new GeneralSecurityException("the manifest is for another version: " + version);
        }
        seenVersion = version;
        manifestName = base.get("manifest").text();
        return manifest;
    }

    /** A signature that fails may be a newer key's. */
    private boolean believes(URI server, Json signature, byte[] data, Function<Keyring, String> key)
            throws IOException, InterruptedException, GeneralSecurityException {
        if (Keyring.isSigned(key.apply(trust.ring), signature, data)) return true;
        trust.refresh(server);
        return Keyring.isSigned(key.apply(trust.ring), signature, data);
    }

    byte[] download(Json invitation, String name) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        var held = new ByteArrayOutputStream();
        return retrying(server -> getTheRest(server.resolve(address(invitation, name)), name, held, false));
    }

    /** A check-in waits for this file, so it comes from the server itself if the CDN fails. */
    private byte[] downloadManifest(Json invitation, String name) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        if (invitation.get("files_url").text().equals(OWN_FILES)) return download(invitation, name);
        ByteArrayOutputStream fromCdn = new ByteArrayOutputStream(), fromServer = new ByteArrayOutputStream(); // The first may be an error page.
        return retrying(server -> {
            try {
                return getTheRest(server.resolve(address(invitation, name)), name, fromCdn, true);
            } catch (IOException | Refusal ofCdn) {
                try {
                    return getTheRest(server.resolve(OWN_FILES + name), name, fromServer, false);
                } catch (Hopeless own) { // A front end may pass no files.
                    throw ofCdn;
                }
            }
        });
    }

    private static String address(Json invitation, String name) {
        Json suffix = invitation.get("files_suffix"); // Some CDNs cache only by extension.
        return invitation.get("files_url").text() + name + (suffix.isNull() ? "" : suffix.text());
    }

    private byte[] getTheRest(URI address, String name, ByteArrayOutputStream held, boolean isBrief)
            throws IOException, InterruptedException, Refusal {
        var request = HttpRequest.newBuilder(address).timeout(isBrief ? Duration.ofSeconds(FIRST_PATIENCE_SECONDS) : PATIENCE);
        if (held.size() > 0) request.header("Range", "bytes=" + held.size() + "-");
        var transfer = new Transfer(trust.files, request.build());
        int status = transfer.response.statusCode();
        if (status != 200 && status != 206 && status != 416) throw refusal(transfer);
        if (status != 206) held.reset();
        transfer.readInto(held, isBrief ? FIRST_PATIENCE_SECONDS : Long.MAX_VALUE);
        byte[] bytes = held.toByteArray();
        if (name.endsWith("." + Blake3.hex(bytes))) return bytes;
        // With no length, a cut answer looks whole. Asking for the rest tells: 416 means that there is none.
        if (status == 416 || transfer.response.headers().firstValue("Content-Length").isPresent()) held.reset();
        throw new IOException(name + " does not match its hash");
    }

    /** Returns the receipt. */
    Json upload(Json invitation, byte[] body) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        return retrying(new Upload(invitation, body));
    }

    /** Every attempt asks first, so the body moves only when, and as far as, it is missing. */
    private final class Upload implements Attempt<Json> {
        private final byte[] body;
        private final String digest, path;
        private Json invitation;
        private boolean wasBegun, hasCheckedInAgain;
        private final Map<URI, Integer> lastOffsets = new HashMap<>();
        private long gainedBytes;

        Upload(Json invitation, byte[] body) {
            this.invitation = invitation;
            this.body = body;
            digest = Blake3.hex(body);
            path = "/v1/updates/" + digest;
        }

        public Json against(URI server) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
            try {
                return checked(server);
            } catch (Refusal refusal) {
                if (!refusal.reason.equals("key_revoked") || hasCheckedInAgain || !takeNewTicket(server)) throw refusal;
                return checked(server);
            }
        }

        /** Lets out only a receipt that is signed for this update, and a refusal that is about it. */
        private Json checked(URI server) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
            Json receipt;
            try {
                receipt = askAndSend(server);
            } catch (Refusal refusal) {
                if (!ABOUT_THE_REQUEST.contains(refusal.reason)) throw refusal;
                trust.refresh(server);
                receipt = json(ticketed(server));
            }
            Json claims = Json.parse(Base64.getUrlDecoder().decode(token.split("\\.")[1]));
            long round = invitation.get("round").whole();
            String layers = receipt.get("layers").items().stream().map(each -> each.get("layer").integer()).sorted()
                    .map(String::valueOf).collect(Collectors.joining(","));
            // All that the phone knows itself goes into the statement, so another update's receipt fails.
            String statement = String.join(" ", "layerfold receipt 1", "" + round, claims.get("iss").text(), claims.get("sub").text(),
                    receipt.get("blinded").isNull() ? digest : receipt.get("blinded").text(), "" + receipt.get("examples").whole(), layers);
            boolean isOurs = receipt.get("round").whole() == round && digest.equals(receipt.get("digest").value())
                    && receipt.get("maker").equals(claims.get("iss")) && receipt.get("phone").equals(claims.get("sub"));
            if (isOurs && believes(server, receipt.get("signature"), statement.getBytes(StandardCharsets.UTF_8), ring -> ring.receiptKey(round))) {
                return receipt;
            }
            throw new GeneralSecurityException("the receipt was not signed for this update, which may or may not have been counted");
        }

        private Json askAndSend(URI server) throws IOException, InterruptedException, Refusal {
            int offset;
            try {
                return json(ticketed(server));
            } catch (Refusal refusal) {
                if (!refusal.reason.equals("not_received")) throw refusal;
                offset = refusal.uploadOffset < body.length ? refusal.uploadOffset : 0;
            }
            int gain = offset - lastOffsets.getOrDefault(server, 0);
            lastOffsets.put(server, offset);
            // A server that keeps losing the start must not hold the phone for good.
            hasGotFurther = gain >= PROGRESS_BYTES && gainedBytes < (long) UPLOAD_PASSES * body.length;
            if (hasGotFurther) gainedBytes += gain;
            try {
                return send(server, offset);
            } catch (Refusal refusal) {
                // Behind a balancer, the server that holds the start may never be the one that gets the rest.
                if (offset == 0 || !refusal.reason.equals("offset_mismatch")) throw refusal;
                return send(server, 0);
            }
        }

        private Json send(URI server, int offset) throws IOException, InterruptedException, Refusal {
            var rest = BodyPublishers.ofByteArray(body, offset, body.length - offset);
            var request = ticketed(server).timeout(UPLOAD_PATIENCE);
            // An offset, even 0, says that the body was begun before, and a full server takes those first.
            if (wasBegun || offset > 0) request.header("Upload-Offset", "" + offset).method("PATCH", rest);
            else request.PUT(rest);
            wasBegun = isSending = true;
            return json(request);
        }

        private HttpRequest.Builder ticketed(URI server) {
            return request(server.resolve(path), invitation.get("ticket").text());
        }

        /** Without one, the old ticket still tells in the end whether an earlier attempt was counted. */
        private boolean takeNewTicket(URI server) throws IOException, InterruptedException, GeneralSecurityException {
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

    private <T> T retrying(Attempt<T> attempt) throws IOException, InterruptedException, Refusal, GeneralSecurityException {
        for (int attempts = 1, stays = 0, hopeless = 0; ; attempts++) {
            double waitSeconds = 0, backOffSeconds = Math.min(0.1 * Math.pow(2, attempts), 40);
            boolean shouldStay;
            URI server = servers.get(current);
            isSending = hasGotFurther = false;
            try {
                if (trust.ring == null) trust.refresh(server);
                return attempt.against(server);
            } catch (Refusal refusal) {
                if (refusal.retryAfterSeconds.isNull()) throw refusal;
                if (attempts == MAX_ATTEMPTS) throw new IOException("gave up after " + refusal.getMessage());
                System.err.println("trying again after " + refusal.getMessage());
                waitSeconds = refusal.retryAfterSeconds.number();
                shouldStay = !ABOUT_ONE_SERVER.contains(refusal.reason);
                hopeless = 0;
            } catch (IOException | GeneralSecurityException | Json.Malformed failure) {
                hopeless = failure instanceof Hopeless || !(failure instanceof IOException) ? hopeless + 1 : 0;
                if (failure instanceof GivenUp || attempts == MAX_ATTEMPTS || hopeless > servers.size()) {
                    if (failure instanceof Json.Malformed) throw new IOException(failure);
                    throw failure;
                }
                System.err.println("trying again after " + failure);
                if (failure instanceof HttpTimeoutException) timeOuts++;
                if (failure instanceof SSLException) followNewAuthority(server);
                shouldStay = isSending && hopeless == 0; // Only this server holds the start of a cut upload.
            }
            if (hasGotFurther) attempts = stays = 0;
            stays = shouldStay && stays < MAX_STAYS ? stays + 1 : 0;
            if (stays == 0) current = (current + 1) % servers.size();
            Thread.sleep(millis(waitSeconds + between(backOffSeconds / 2, backOffSeconds)));
        }
    }

    private void followNewAuthority(URI server) throws InterruptedException {
        try {
            if (trust.rootKey != null) trust.refresh(server);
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
        return Json.answer(transfer.body());
    }

    private static Refusal refusal(Transfer transfer) throws IOException, InterruptedException {
        byte[] body = transfer.body();
        int status = transfer.response.statusCode();
        var headers = transfer.response.headers();
        if (headers.firstValue("Layerfold-Reason").isPresent()) {
            Json problem = Json.answer(body);
            // The reason comes twice. An answer that was spoiled in either place, or lost its wait, must not pass for final.
            boolean ends = Boolean.TRUE.equals(problem.get("final").value()) || "no_longer_known".equals(problem.get("reason").value());
            if (!headers.firstValue("Layerfold-Reason").get().equals(problem.get("reason").value()) || ends != problem.get("retry_after_s").isNull()) {
                throw new IOException("a refusal that contradicts itself");
            }
            String offset = headers.firstValue("Upload-Offset").orElse("");
            return new Refusal(problem, offset.matches("[0-9]{1,9}") ? Integer.parseInt(offset) : 0);
        }
        String what = "status " + status + (status == 413 ? " from a proxy, whose limit on a body's size must be raised" : " with no reason");
        throw status / 100 != 4 || status == 408 || status == 429 ? new IOException(what) : new Hopeless(what);
    }

    private static double between(double from, double to) {
        return from + ThreadLocalRandom.current().nextDouble() * (to - from);
    }

    private static long millis(double seconds) {
        return (long) (1000 * seconds);
    }
}
