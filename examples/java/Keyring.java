import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.SignatureException;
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
record Keyring(long number, String cluster, String manifestKey, String authorities, List<Json> earlierKeys) {
    /** The DER prefix that turns the protocol's 32-byte Ed25519 key into the form that Java reads. */
    private static final String ED25519_PREFIX = "302a300506032b6570032100";
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** One server's /v1/info. A keyring proves itself and the request holds no credential, so any certificate will do. */
    static Json info(URI server) throws IOException, InterruptedException, GeneralSecurityException {
        SSLContext unchecked = SSLContext.getInstance("TLS");
        unchecked.init(null, new TrustManager[] {new Anyone()}, null);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(unchecked)
                .connectTimeout(PATIENCE).build();
        var transfer = new Transfer(http, HttpRequest.newBuilder(server.resolve("/v1/info")).timeout(PATIENCE).build());
        byte[] body = transfer.body();
        if (transfer.response.statusCode() != 200) throw new IOException("status " + transfer.response.statusCode() + " for the keyring");
        return Json.answer(body);
    }

    /** An app saves `number`, and passes it as `seen`, so that a keyring with a leaked key cannot come back. A null `cluster` takes any. */
    static Keyring verified(Json signed, String rootKey, String cluster, long seen) throws GeneralSecurityException {
        if (signed.isNull()) throw new GeneralSecurityException("the cluster has no keyring");
        if (!isSigned(rootKey, signed.get("signature"), "layerfold keyring\n" + signed.get("text").value())) {
            throw new GeneralSecurityException("the keyring was not signed with the root key");
        }
        Keyring ring = read(signed);
        if (cluster != null && !cluster.equalsIgnoreCase(ring.cluster)) throw new GeneralSecurityException("the keyring is another cluster's");
        if (ring.number < seen) throw new GeneralSecurityException("the keyring has been replaced");
        return ring;
    }

    /** For a phone that pins a manifest key: that key vouches for the ones before it. */
    static Keyring pinned(Json info, String manifestKey) throws GeneralSecurityException {
        if (!manifestKey.equalsIgnoreCase(String.valueOf(info.get("manifest_key").value()))) {
            throw new GeneralSecurityException("the server's answers are not signed with the manifest key");
        }
        Json signed = info.get("keyring");
        boolean vouches = isSigned(manifestKey, info.get("countersignature"), "layerfold earlier keys\n" + signed.get("text").value());
        return new Keyring(0, null, manifestKey, "", vouches ? read(signed).earlierKeys : List.of());
    }

    private static Keyring read(Json signed) throws GeneralSecurityException {
        Json ring = Json.parse(signed.get("text").text().getBytes(StandardCharsets.UTF_8));
        if (ring.get("format").integer() != 1) throw new GeneralSecurityException("unknown keyring format");
        List<Json> earlier = ring.get("earlier_keys").items();
        String key = ring.get("manifest_key").text(), first = earlier.isEmpty() ? key : earlier.get(0).get("key").text();
        String cluster = ring.get("cluster").value() instanceof String id && !id.isEmpty() ? id : first.substring(0, 16);
        return new Keyring(ring.get("number").whole(), cluster, key, ring.get("authorities").text(), earlier);
    }

    /** A round's receipts are signed with the key that it opened with. */
    String receiptKey(long round) {
        return earlierKeys.stream().filter(old -> round <= old.get("last_round").whole()).findFirst()
                .map(old -> old.get("key").text()).orElse(manifestKey);
    }

    static boolean isSigned(String keyHex, Json signature, String text) throws GeneralSecurityException {
        return isSigned(keyHex, signature, text.getBytes(StandardCharsets.UTF_8));
    }

    static boolean isSigned(String keyHex, Json signature, byte[] data) throws GeneralSecurityException {
        if (!(signature.value() instanceof String hex && hex.matches("[0-9a-f]{128}"))) return false;
        Signature check = Signature.getInstance("Ed25519");
        byte[] key = HexFormat.of().parseHex(ED25519_PREFIX + keyHex);
        check.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(key)));
        check.update(data);
        try {
            return check.verify(HexFormat.of().parseHex(hex));
        } catch (SignatureException notOnTheCurve) {
            return false;
        }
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
