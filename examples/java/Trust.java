import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Which signing key and certificate authorities the phone believes. With a root key, both follow the keyring. */
final class Trust {
    private static final String ROOT = "root:";

    /** Only `files` follows redirects, as a CDN may ask: its requests hold no credential. */
    HttpClient http, files;
    /** Null if a manifest key is pinned instead. */
    final String rootKey;
    private final String pinnedAuthorities;
    /** If the app names none, that of the first keyring. */
    private String cluster;
    /** With a root key, null until the first `refresh`. */
    Keyring ring;

    /** `key` is "root:KEY:CLUSTER", "root:KEY" or a manifest key. `pinnedAuthorities` is PEM, or null. */
    Trust(String key, String pinnedAuthorities) throws IOException, GeneralSecurityException {
        this.pinnedAuthorities = pinnedAuthorities;
        String[] parts = key.split(":");
        rootKey = key.startsWith(ROOT) && parts.length > 1 ? parts[1] : null;
        cluster = parts.length > 2 ? parts[2] : null;
        if (rootKey == null) adopt(new Keyring(0, null, key, "", List.of()));
    }

    /** Takes this server's keyring. It throws if the server is behind, or is another cluster's. */
    void refresh(URI server) throws IOException, InterruptedException, GeneralSecurityException {
        Json info = Keyring.info(server);
        Keyring newest = rootKey == null ? Keyring.pinned(info, ring.manifestKey())
                : Keyring.verified(info.get("keyring"), rootKey, cluster, ring == null ? 0 : ring.number());
        if (newest.equals(ring)) return;
        if (ring != null && rootKey != null) System.err.println("following keyring " + newest.number());
        adopt(newest);
    }

    private void adopt(Keyring newest) throws IOException, GeneralSecurityException {
        // A CDN's certificate comes from one of the system's authorities, so only pinned ones shut those out.
        SSLContext tls = pinnedAuthorities == null ? trusting(newest.authorities(), systemAuthorities())
                : trusting(pinnedAuthorities, List.of());
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls)
                .connectTimeout(Duration.ofSeconds(10));
        http = builder.build();
        files = builder.followRedirects(HttpClient.Redirect.NORMAL).build();
        ring = newest;
        cluster = newest.cluster();
    }

    private static List<Certificate> systemAuthorities() throws GeneralSecurityException {
        TrustManagerFactory system = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        system.init((KeyStore) null);
        return List.of(((X509TrustManager) system.getTrustManagers()[0]).getAcceptedIssuers());
    }

    private static SSLContext trusting(String authorities, List<Certificate> others) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        var pem = new ByteArrayInputStream(authorities.getBytes(StandardCharsets.UTF_8));
        List<Certificate> all = new ArrayList<>(others);
        all.addAll(CertificateFactory.getInstance("X.509").generateCertificates(pem));
        for (var certificate : all) store.setCertificateEntry("layerfold-" + store.size(), certificate);
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
