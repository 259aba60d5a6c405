#include "host.h"

#include <algorithm>
#include <chrono>
#include <thread>

using namespace layerfold;

namespace {

constexpr double NAP_S = 0.1;
/// A body that begins this late went without its "100 Continue".
constexpr double CONTINUE_S = 2;
constexpr size_t MOST_HEADERS = 256;

template <class Clock>
double seconds_on() {
    return std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
}

}  // namespace

struct lf_exchange {
    const Host& host;
    const Request& request;
    const Reader& reader;

    lf_exchange(const Host& host, const Request& request, const Reader& reader)
        : host(host), request(request), reader(reader) {}

    uint64_t body_bytes = request.sending ? request.sending->size_bytes : request.json.size();
    double began_s = host.now_s(), moved_s = began_s;
    uint64_t read_bytes = 0, taken_bytes = 0;
    AnswerHead head;
    std::string why = "the connection broke";
    bool is_over = false;
    std::exception_ptr failure;

    /// No exception may pass through the app's code, so one is kept for later.
    template <class Step>
    int goes_on(Step step) {
        try {
            is_over = is_over || !step();
        } catch (...) {
            is_over = true, failure = std::current_exception();
        }
        return !is_over;
    }

    void check_limits() const {
        const Limits& limits = request.limits;
        bool awaits_receipt = request.sending && taken_bytes == body_bytes && !head.status;
        double now_s = host.now_s(),
               whole_s = head.status ? limits.whole_s : std::min(limits.whole_s, limits.head_s);
        // The app does not say when it has connected.
        double more_s = head.status || std::isinf(limits.connect_s) ? 0 : limits.connect_s;
        if (request.sending && !request.sending->has_begun) whole_s = std::min(whole_s, limits.asked_s);
        host.check();
        if (now_s > began_s + whole_s ||
            now_s > moved_s + more_s + (awaits_receipt ? limits.receipt_s : limits.idle_s))
            throw silence();
    }
};

int lf_exchange_read(lf_exchange* it, uint64_t offset, void* to, size_t size_bytes) {
    return it->goes_on([&] {
        require(offset <= it->body_bytes && size_bytes <= it->body_bytes - offset, LF_BAD_ARGUMENT,
                "the app read past the end of a request's body");
        if (Sending* sending = it->request.sending) {
            if (!sending->has_begun) {
                bool is_unasked =
                    it->request.headers.count("Expect") && it->host.now_s() >= it->began_s + CONTINUE_S;
                // An app that polls once a second may have stepped over that limit.
                if (is_unasked && it->request.limits.asked_s < CONTINUE_S) throw silence();
                sending->has_begun = true, sending->was_unasked = is_unasked;
            }
            sending->body.read(to, size_bytes, sending->offset + offset);
        } else {
            it->request.json.copy(static_cast<char*>(to), size_bytes, offset);
        }
        return it->read_bytes = offset + size_bytes, true;
    });
}

int lf_exchange_header(lf_exchange* it, const char* name, const char* value) {
    return it->goes_on([&] {
        std::string lower = name;
        for (char& c : lower) c += c >= 'A' && c <= 'Z' ? 'a' - 'A' : 0;
        if (it->head.headers.size() < MOST_HEADERS) it->head.headers[lower] = value;
        return true;
    });
}

int lf_exchange_status(lf_exchange* it, int status) {
    return it->goes_on([&] {
        if (it->head.status || status <= 0) throw Setback("an answer without one status", Setback::broken);
        it->head.status = status, it->moved_s = it->host.now_s();
        return it->reader.on_head(it->head);
    });
}

int lf_exchange_write(lf_exchange* it, const void* from, size_t size_bytes) {
    return it->goes_on([&] {
        require(it->head.status, LF_BAD_ARGUMENT, "the app gave an answer's body before its status");
        bool wants_more = it->reader.on_chunk({static_cast<const char*>(from), size_bytes});
        if (!it->request.sending) it->moved_s = it->host.now_s();  // A receipt may not trickle.
        it->host.check();
        return wants_more;
    });
}

int lf_exchange_poll(lf_exchange* it, uint64_t unacknowledged_bytes) {
    return it->goes_on([&] {
        uint64_t taken_bytes = it->read_bytes - std::min(it->read_bytes, unacknowledged_bytes);
        if (taken_bytes > it->taken_bytes) it->taken_bytes = taken_bytes, it->moved_s = it->host.now_s();
        return it->check_limits(), true;
    });
}

void lf_exchange_explain(lf_exchange* it, const char* why) {
    it->goes_on([&] { return it->why = why, true; });
}

double Host::now_s() const { return seconds_on<std::chrono::steady_clock>(); }
double Host::unix_s() const { return seconds_on<std::chrono::system_clock>(); }

Urls Host::shuffled(Urls urls) {
    if (!keeps_order_) std::shuffle(urls.begin(), urls.end(), random_);
    return urls;
}

void Host::sleep(double wait_s) {
    for (double end_s = now_s() + wait_s; check(), now_s() < end_s;)
        std::this_thread::sleep_for(std::chrono::duration<double>(std::min(NAP_S, end_s - now_s())));
}

void Host::exchange(const Request& request, const Reader& reader) {
    check();
    std::vector<const char*> headers;
    for (const auto& [name, value] : request.headers)
        headers.insert(headers.end(), {name.c_str(), value.c_str()});
    std::string authorities = request.authorities.value_or("");
    for (char& c : authorities) c = c == '\n' || c == '\r' ? c : plain(c);
    lf_exchange it{*this, request, reader};
    lf_request given{request.method.c_str(),
                     request.url.c_str(),
                     headers.data(),
                     request.headers.size(),
                     it.body_bytes,
                     request.follows_redirects,
                     request.authorities ? authorities.c_str() : nullptr};
    lf_link link = http_.exchange(http_.context, &given, &it);
    if (it.failure) std::rethrow_exception(it.failure);
    if (it.is_over || (link == LF_LINK_DONE && it.head.status)) return;
    throw Setback(it.why,
                  link == LF_LINK_UNKNOWN_CERTIFICATE ? Setback::unknown_certificate : Setback::broken);
}
