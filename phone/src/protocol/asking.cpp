#include "asking.h"

namespace layerfold {

constexpr size_t LONGEST_ANSWER_BYTES = 1 << 20, MOST_SERVERS = 8;

const std::string& Answer::accepted() const {
    if (status != 200) judge(status, problem_in(body));
    return body;
}

Headers bearer(const std::string& credential) { return {{"Authorization", "Bearer " + credential}}; }

std::string origin_of(const std::string& url) { return url.substr(0, url.find('/', url.find("://") + 3)); }

bool is_address(const std::string& url) {
    return is_word(url) && (url.rfind("http://", 0) == 0 || url.rfind("https://", 0) == 0);
}

void doubting(const std::function<void()>& check) try { check(); } catch (const Verdict& verdict) {
    throw Setback(verdict.what(), (verdict.status != LF_UNAVAILABLE) * Setback::unsound);
}

static bool is_secure(const std::string& url) { return url.rfind("https:", 0) == 0; }

/// With no user, query or fragment.
static bool is_base_url(const std::string& url) {
    auto is_among = [](char c, std::string_view marks) {
        return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') ||
               marks.find(c) != marks.npos;
    };
    return is_address(url) && is_among(url[url.find("://") + 3], "_[") &&
           std::all_of(url.begin(), url.end(), [&](char c) { return is_among(c, "_.:[]/~%-"); });
}

Failover Failover::after(const Urls& named) const {
    Failover joined;
    auto add = [&](const std::string& url) {
        if (!std::count(joined.urls.begin(), joined.urls.end(), url)) joined.urls.push_back(url);
    };
    bool needs_tls = std::any_of(urls.begin(), urls.end(), is_secure);
    for (size_t i = 0; i < std::min(named.size(), MOST_SERVERS); i++)
        if (const std::string& url = named[i]; is_base_url(url) && (is_secure(url) || !needs_tls))
            add(url.substr(0, url.find_last_not_of('/') + 1));
    joined.named = joined.urls.size();
    for (size_t i = 0; i < urls.size(); i++) add(urls[(current + i) % urls.size()]);
    return joined;
}

void Failover::go_back_to(const std::string& url) {
    current = std::find(urls.begin(), urls.end(), url) - urls.begin();
}

bool Failover::start_at(const Urls& homes) {
    auto is_own = [&](const std::string& url) { return std::count(urls.begin(), urls.end(), url) > 0; };
    if (homes.empty() || homes.size() > MOST_SERVERS || !std::all_of(homes.begin(), homes.end(), is_own))
        return false;
    go_back_to(homes[0]);
    return true;
}

Aggregators::Aggregators(const Urls& urls, World& world, const Timeouts& timeouts)
    : world(world),
      timeouts(timeouts),
      urls(world.shuffled(urls)),
      own_(std::make_shared<Failover>(Failover{this->urls})) {}

std::shared_ptr<Failover> Aggregators::failover(const Urls& named) {
    if (named.empty()) return own_;
    if (!of_turn_ || named_ != named) {
        of_turn_ = std::make_shared<Failover>(own_->after(named));
        named_ = named;
    }
    return of_turn_;
}

double Aggregators::limit_s(double longest_s) const {
    return std::min(longest_s, silences_.stretch(world.now_s(), urls.size()) * timeouts.first_s);
}

void Aggregators::persist(const Take& attempt, double patience_s, const Urls& named) {
    persist(attempt, patience_s, *failover(named));
}

void Aggregators::persist(const Take& attempt, double patience_s, Failover& order) {
    const Urls& urls = order.urls;
    Backoff backoff(urls.size(), patience_s);
    std::map<size_t, Setback> causes;
    for (std::optional<Backoff::Step> step;; world.sleep(step->wait_s)) {
        size_t index = order.current, next = (index + 1) % urls.size();
        try {
            return attempt(urls[index]);
        } catch (const Setback& setback) {
            causes.insert_or_assign(index, setback);
            if (setback.is(Setback::silent)) silences_.add(world.now_s());
            step = backoff.after(setback, world.now_s(), world.draw());
            if (setback.keeps_to_the_named && index + 1 == order.named) next = 0;
        }
        if (!step) break;
        if (step->moves) order.current = next;
    }
    std::string told;
    bool is_unsound = true;
    for (const auto& [index, setback] : causes) {
        told += (told.empty() ? "" : "; ") + urls[index] + " did not serve: " + setback.what();
        is_unsound &= setback.is(Setback::unsound);
    }
    throw Verdict(is_unsound ? LF_UNSOUND : LF_UNAVAILABLE, told);
}

void Aggregators::exchange(Request request, const Reader& reader) {
    if (!is_address(request.url)) throw Setback("an address that is not of the web", Setback::hopeless);
    request.authorities = authorities;
    try {
        world.exchange(request, reader);
    } catch (const Setback& setback) {
        if (!setback.is(Setback::unknown_certificate)) throw;
        if (on_unknown_certificate) on_unknown_certificate(request.url);
        if (authorities == request.authorities) throw;
        throw Setback("the cluster has a new certificate authority", Setback::broken);
    }
}

Answer Aggregators::ask(const Request& request) {
    Answer answer;
    auto on_head = [&](const AnswerHead& head) { return static_cast<AnswerHead&>(answer) = head, true; };
    auto on_chunk = [&](std::string_view chunk) {
        if ((answer.body += chunk).size() > LONGEST_ANSWER_BYTES)
            throw Setback("an answer of over 1 MiB", Setback::hopeless);
        return true;
    };
    exchange(request, {on_head, on_chunk});
    return answer;
}

Answer Aggregators::ask(const std::string& url, const std::string& token, const std::string& json) {
    Request request{json.empty() ? "GET" : "POST", url, token.empty() ? Headers() : bearer(token)};
    if (!json.empty()) request.headers["Content-Type"] = "application/json";
    request.json = json, request.limits.whole_s = limit_s(timeouts.answer_s),
    request.follows_redirects = token.empty();
    return ask(request);
}

void Aggregators::call(const std::string& path, const std::string& token, const std::string& json,
                       const Take& check, const Take& check_refuser) {
    auto attempt = [&](const std::string& url) {
        std::string body;
        try {
            body = ask(url + path, token, json).accepted();
        } catch (const Verdict&) {
            if (check_refuser) doubting([&] { check_refuser(url); });
            throw;
        }
        doubting([&] { check(body); });
    };
    persist(attempt, timeouts.call_patience_s);
}

}  // namespace layerfold
