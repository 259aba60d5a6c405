package layerfold;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.OkHttpClient;

/** Has OkHttp trust the authorities that an exchange names. */
final class Trust {
    private final String authorities;

    Trust(String authorities) {
        this.authorities = authorities;
    }

    void applyTo(OkHttpClient.Builder builder) throws IOException {
        try {
            X509TrustManager manager = authorities == null ? new Anyone() : managerOf(besideTheSystems());
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {manager}, null);
            builder.sslSocketFactory(context.getSocketFactory(), manager);
            if (authorities == null) builder.hostnameVerifier(new Anyone());
        } catch (GeneralSecurityException error) {
            throw new IOException("the keyring's authorities cannot be used: " + error);
        }
    }

    private KeyStore besideTheSystems() throws GeneralSecurityException, IOException {
        ByteArrayInputStream pem = new ByteArrayInputStream(authorities.getBytes(UTF_8));
        List<Certificate> all = new ArrayList<>(CertificateFactory.getInstance("X.509").generateCertificates(pem));
        all.addAll(Arrays.asList(managerOf(null).getAcceptedIssuers()));
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        for (int i = 0; i < all.size(); i++) store.setCertificateEntry("authority-" + i, all.get(i));
        return store;
    }

    private static X509TrustManager managerOf(KeyStore store) throws GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    /** Only to fetch a keyring, which proves itself, with a request that holds no credential. */
    private static final class Anyone implements X509TrustManager, HostnameVerifier {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) {}

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) {}

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }

        @Override
        public boolean verify(String host, SSLSession session) {
            return true;
        }
    }
}
