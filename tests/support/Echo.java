import java.io.FileInputStream;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** Sends a server back all that it says, under a new key every so often. Takes a port, an authority and a suite. */
public class Echo {
    public static void main(String[] given) throws Exception {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        store.setCertificateEntry("ours", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(given[1])));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", Integer.parseInt(given[0]))) {
            socket.setEnabledCipherSuites(new String[] {given[2]});
            byte[] bytes = new byte[1 << 16];
            for (int count, reads = 1; (count = socket.getInputStream().read(bytes)) > 0; reads++) {
                if (reads % 7 == 0) socket.startHandshake(); // which in TLS 1.3 asks for new keys
                socket.getOutputStream().write(bytes, 0, count);
            }
        }
    }
}
