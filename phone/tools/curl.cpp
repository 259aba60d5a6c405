#include "curl.h"

#include <curl/curl.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <string>

namespace {

struct Link {
    CURL* curl = curl_easy_init();
    /// curl keeps an idle connection for 118 s, so an update usually goes on that of its download.
    std::set<curl_socket_t> sockets;
    curl_socket_t socket = CURL_SOCKET_BAD;  ///< Of the request under way.
};

struct Transfer {
    Link& link;
    const lf_request& request;
    lf_exchange* exchange;
    uint64_t offset = 0;
    bool has_told_the_head = false;

    bool tell_the_head() {
        long status = 0;
        curl_easy_getinfo(link.curl, CURLINFO_RESPONSE_CODE, &status);
        for (curl_header* each = nullptr; (each = curl_easy_nextheader(link.curl, CURLH_HEADER, -1, each));)
            lf_exchange_header(exchange, each->name, each->value);
        has_told_the_head = true;
        return lf_exchange_status(exchange, status);
    }
};

size_t on_read(char* to, size_t, size_t most_bytes, void* context) {
    auto& it = *static_cast<Transfer*>(context);
    size_t count = std::min<uint64_t>(most_bytes, it.request.body_bytes - it.offset);
    if (!lf_exchange_read(it.exchange, it.offset, to, count)) return CURL_READFUNC_ABORT;
    it.offset += count;
    return count;
}

size_t on_write(char* from, size_t, size_t size_bytes, void* context) {
    auto& it = *static_cast<Transfer*>(context);
    return (it.has_told_the_head || it.tell_the_head()) && lf_exchange_write(it.exchange, from, size_bytes)
               ? size_bytes
               : 0;
}

int on_progress(void* context, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    auto& it = *static_cast<Transfer*>(context);
    int unacknowledged_bytes = 0;
    if (it.offset) ioctl(it.link.socket, TIOCOUTQ, &unacknowledged_bytes);
    return !lf_exchange_poll(it.exchange, unacknowledged_bytes);
}

int on_socket(void* link, curl_socket_t socket, curlsocktype) {
    static_cast<Link*>(link)->sockets.insert(socket);
    return CURL_SOCKOPT_OK;
}

int on_close(void* link, curl_socket_t socket) {
    static_cast<Link*>(link)->sockets.erase(socket);
    return close(socket);
}

template <auto get_address>
int port_of(curl_socket_t socket) {
    sockaddr_in6 address{};  // IPv4's has its port in the same place.
    socklen_t size_bytes = sizeof address;
    get_address(socket, reinterpret_cast<sockaddr*>(&address), &size_bytes);
    return ntohs(address.sin6_port);
}

/// curl names the connection that it has chosen only by its addresses.
int on_connection(void* context, char*, char*, int peers_port, int own_port) {
    auto& link = *static_cast<Link*>(context);
    link.socket = CURL_SOCKET_BAD;
    for (curl_socket_t socket : link.sockets)
        if (port_of<getsockname>(socket) == own_port && port_of<getpeername>(socket) == peers_port)
            link.socket = socket;
    return CURL_PREREQFUNC_OK;
}

lf_link exchange(void* link, const lf_request* request, lf_exchange* exchange) {
    Transfer it{*static_cast<Link*>(link), *request, exchange};
    auto set = [&](CURLoption option, auto value) { curl_easy_setopt(it.link.curl, option, value); };
    curl_easy_reset(it.link.curl);
    curl_slist* headers = nullptr;
    bool expects = false;
    for (size_t i = 0; i < request->header_count; i++) {
        std::string name = request->headers[2 * i];
        headers = curl_slist_append(headers, (name + ": " + request->headers[2 * i + 1]).c_str());
        expects |= name == "Expect";
        if (name == "Range") set(CURLOPT_HTTP_CONTENT_DECODING, 0L);
    }
    if (!expects) headers = curl_slist_append(headers, "Expect:");
    set(CURLOPT_URL, request->url), set(CURLOPT_CUSTOMREQUEST, request->method),
        set(CURLOPT_HTTPHEADER, headers);
    set(CURLOPT_FOLLOWLOCATION, long(request->follows_redirects)), set(CURLOPT_MAXREDIRS, 10L);
    set(CURLOPT_PROTOCOLS_STR, "http,https"), set(CURLOPT_ACCEPT_ENCODING, "identity");
    set(CURLOPT_WRITEFUNCTION, on_write), set(CURLOPT_WRITEDATA, &it);
    set(CURLOPT_XFERINFOFUNCTION, on_progress), set(CURLOPT_XFERINFODATA, &it), set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_SOCKOPTFUNCTION, on_socket), set(CURLOPT_SOCKOPTDATA, link);
    set(CURLOPT_CLOSESOCKETFUNCTION, on_close), set(CURLOPT_CLOSESOCKETDATA, link);
    set(CURLOPT_PREREQFUNCTION, on_connection), set(CURLOPT_PREREQDATA, link);
    if (request->body_bytes) {
        set(CURLOPT_UPLOAD, 1L), set(CURLOPT_INFILESIZE_LARGE, curl_off_t(request->body_bytes));
        set(CURLOPT_READFUNCTION, on_read), set(CURLOPT_READDATA, &it);
        set(CURLOPT_EXPECT_100_TIMEOUT_MS, 2000L);
    }
    std::string pem = request->authorities ? request->authorities : "";
    curl_blob authorities{pem.data(), pem.size(), CURL_BLOB_COPY};
    if (!pem.empty()) set(CURLOPT_CAINFO_BLOB, &authorities);  // The system's folder of them still counts.
    if (!request->authorities)
        set(CURLOPT_SSL_VERIFYPEER, 0L), set(CURLOPT_SSL_VERIFYHOST, 0L), set(CURLOPT_FORBID_REUSE, 1L);

    CURLcode code = curl_easy_perform(it.link.curl);
    curl_slist_free_all(headers);
    if (code == CURLE_OK && !it.has_told_the_head) it.tell_the_head();
    lf_exchange_explain(exchange, curl_easy_strerror(code));
    return code == CURLE_OK                         ? LF_LINK_DONE
           : code == CURLE_PEER_FAILED_VERIFICATION ? LF_LINK_UNKNOWN_CERTIFICATE
                                                    : LF_LINK_BROKEN;
}

}  // namespace

lf_http curl_http() {
    static Link link;
    return {exchange, &link};
}
