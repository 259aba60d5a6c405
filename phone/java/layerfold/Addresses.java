package layerfold;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import okhttp3.Dns;

/**
 * Starts from a host's next address after each request that it left unanswered. Before release 5, OkHttp stays
 * with a dark address until the library ends the request.
 */
final class Addresses implements Dns {
    private final Map<String, Integer> failures = new HashMap<>();

    synchronized void moveOn(String host) {
        failures.put(host, failuresOf(host) + 1);
    }

    private synchronized int failuresOf(String host) {
        return failures.containsKey(host) ? failures.get(host) : 0;
    }

    /** IPv4 and IPv6 take turns, since all addresses of one kind are often dark together. */
    @Override
    public List<InetAddress> lookup(String host) throws UnknownHostException {
        List<InetAddress> found = Dns.SYSTEM.lookup(host), mixed = new ArrayList<>(), others = new ArrayList<>();
        for (InetAddress each : found) (each.getClass() == found.get(0).getClass() ? mixed : others).add(each);
        for (int i = 0; i < others.size(); i++) mixed.add(Math.min(2 * i + 1, mixed.size()), others.get(i));
        Collections.rotate(mixed, -failuresOf(host));
        return mixed;
    }
}
