package layerfold;

import java.io.IOException;

/** The app's HTTP, by the rules in include/layerfold/http.h. {@link OkHttp} is one. */
public interface Http {
    void run(Exchange exchange) throws IOException;

    /** A call of the library's has ended, so no connection need be kept. */
    default void rest() {}
}
