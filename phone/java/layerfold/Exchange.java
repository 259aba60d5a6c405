package layerfold;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.LinkedHashMap;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;

/** One request, and where its answer goes. A call throws IOException once the library wants no more. */
public final class Exchange {
    private static final int DONE = 0, BROKEN = 1, UNKNOWN_CERTIFICATE = 2;

    public final String method, url;
    public final Map<String, String> headers = new LinkedHashMap<>();
    public final long bodyBytes;
    public final boolean followsRedirects;
    /** In PEM: whom to trust besides the system. Null is anyone. */
    public final String authorities;
    private long handle;

    Exchange(long handle, String[] head, long bodyBytes, boolean followsRedirects, String authorities) {
        this.handle = handle;
        method = head[0];
        url = head[1];
        for (int i = 2; i < head.length; i += 2) headers.put(head[i], head[i + 1]);
        this.bodyBytes = bodyBytes;
        this.followsRedirects = followsRedirects;
        this.authorities = authorities;
    }

    public synchronized void read(long offset, byte[] to, int count) throws IOException {
        require(handle != 0 && onRead(handle, offset, to, within(to, count)));
    }

    public synchronized void header(String name, String value) throws IOException {
        require(handle != 0 && onHeader(handle, name.trim(), value.trim()));
    }

    public synchronized void status(int status) throws IOException {
        require(handle != 0 && onStatus(handle, status));
    }

    public synchronized void write(byte[] from, int count) throws IOException {
        require(handle != 0 && onWrite(handle, from, within(from, count)));
    }

    /** Ask at least once a second, from any thread, and drop the request if not. */
    public synchronized boolean goesOn(long unacknowledgedBytes) {
        return handle != 0 && onPoll(handle, unacknowledgedBytes);
    }

    int runOn(Http http) {
        try {
            http.run(this);
            return DONE;
        } catch (IOException | RuntimeException error) {
            synchronized (this) {
                onFailure(handle, error.toString());
            }
            boolean isUnknown = isAboutTheCertificate(error);
            // OkHttp 5 throws its first address's failure, and attaches those of the others.
            for (Throwable other : error.getSuppressed()) isUnknown |= isAboutTheCertificate(other);
            return isUnknown ? UNKNOWN_CERTIFICATE : BROKEN;
        } finally {
            synchronized (this) {
                handle = 0;
            }
        }
    }

    private static boolean isAboutTheCertificate(Throwable error) {
        return error instanceof SSLPeerUnverifiedException || error.getCause() instanceof CertificateException;
    }

    private static int within(byte[] buffer, int count) {
        if (count < 0 || count > buffer.length) throw new IndexOutOfBoundsException();
        return count;
    }

    private static void require(boolean goesOn) throws IOException {
        if (!goesOn) throw new IOException("the library has ended the exchange");
    }

    private static native boolean onRead(long handle, long offset, byte[] to, int count);

    private static native boolean onHeader(long handle, String name, String value);

    private static native boolean onStatus(long handle, int status);

    private static native boolean onWrite(long handle, byte[] from, int count);

    private static native boolean onPoll(long handle, long unacknowledgedBytes);

    private static native void onFailure(long handle, String why);
}
