import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** The root key's word on which key signs manifests, and on who signs the servers' certificates. */
record Keyring(long number, String manifestKey, String authorities) {
    /** The DER prefix that turns the protocol's 32-byte Ed25519 key into the form that Java reads. */
    private static final String ED25519_PREFIX = "302a300506032b6570032100";
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** An app saves `number`, and passes it as `seen`, so that a keyring with a leaked key cannot come back. */
    static Keyring fetch(List<URI> servers, String rootKey, long seen)
            throws IOException, InterruptedException, GeneralSecurityException {
        // The keyring proves itself and the request holds no credential, so any certificate will do here.
        SSLContext unchecked = SSLContext.getInstance("TLS");
        unchecked.init(null, new TrustManager[] {new Anyone()}, null);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(unchecked)
                .connectTimeout(PATIENCE).build();
        Exception last = null;
        for (URI server : servers) {
            try {
                var request = HttpRequest.newBuilder(server.resolve("/v1/info")).timeout(PATIENCE).build();
                var transfer = new Transfer(http, request);
                byte[] body = transfer.body();
                if (transfer.response.statusCode() != 200) throw new IOException("status " + transfer.response.statusCode());
                return verified(Json.parse(body).get("keyring"), rootKey, seen);
            } catch (IOException | IllegalArgumentException | GeneralSecurityException failure) {
                last = failure; // Such as an older keyring, from a server that is behind.
            }
        }
        throw new IOException("no server gave a keyring: " + last);
    }

    private static Keyring verified(Json signed, String rootKey, long seen) throws GeneralSecurityException {
        if (signed.isNull()) throw new GeneralSecurityException("the cluster has no keyring");
        String text = signed.get("text").text();
        if (!isSigned(rootKey, signed.get("signature").text(), ("layerfold keyring\n" + text).getBytes(StandardCharsets.UTF_8))) {
            throw new GeneralSecurityException("the keyring was not signed with the root key");
        }
        Json ring = Json.parse(text.getBytes(StandardCharsets.UTF_8));
        if (ring.get("format").integer() != 1) throw new GeneralSecurityException("unknown keyring format");
        if (ring.get("number").whole() < seen) throw new GeneralSecurityException("the keyring has been replaced");
        return new Keyring(ring.get("number").whole(), ring.get("manifest_key").text(), ring.get("authorities").text());
    }

    static boolean isSigned(String keyHex, String signatureHex, byte[] data) throws GeneralSecurityException {
        Signature check = Signature.getInstance("Ed25519");
        byte[] key = HexFormat.of().parseHex(ED25519_PREFIX + keyHex);
        check.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(key)));
        check.update(data);
        return check.verify(HexFormat.of().parseHex(signatureHex));
    }

    private static final class Anyone extends X509ExtendedTrustManager {
        public void checkServerTrusted(X509Certificate[] chain, String type) {}
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) {}
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) {}
        public void checkClientTrusted(X509Certificate[] chain, String type) {}
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) {}
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) {}
        public X509Certificate[] getAcceptedIssuers() { return new X509Certificate[0]; }
    }
}
