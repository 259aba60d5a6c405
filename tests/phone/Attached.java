import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import javax.net.ssl.SSLPeerUnverifiedException;
import layerfold.Phone;

/** Fails as OkHttp 5 does. Prints whether the keyring was then asked for, and how a call ends after close. */
public final class Attached {
    private static boolean asksForTheKeyring;

    public static void main(String[] arguments) {
        Phone.Config config = new Phone.Config();
        config.urls.add("https://localhost");
        config.rootKey = "ab".repeat(32);
        config.cluster = "ab".repeat(8);
        config.folder = new File(arguments[0]);
        config.runtime = arguments[1];
        config.patienceSeconds = 1;
        Phone phone = new Phone(config, exchange -> {
            asksForTheKeyring |= exchange.authorities == null;
            IOException first = new ConnectException("no route to the first address");
            first.addSuppressed(new SSLPeerUnverifiedException("the second has an unknown certificate"));
            throw first;
        });
        phone.fetchRelease("token", null);
        phone.close();
        Phone.Result late = phone.fetchRelease("token", null);
        System.out.println(asksForTheKeyring + " " + late.status + " " + late.nextTurnMillis);
    }
}
