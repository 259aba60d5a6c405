// Requests that move from server to server until one succeeds.
#pragma once
#include <memory>

#include "answers.h"
#include "world.h"

namespace layerfold {

struct Answer : AnswerHead {
    std::string body;

    /// The body of a success. Any other answer is judged.
    const std::string& accepted() const;
};

Headers bearer(const std::string& credential);
/// The scheme, the host and the port.
std::string origin_of(const std::string& url);
bool is_address(const std::string& url);
/// Checks one server's answer. What fails says nothing of the call, which another server may serve.
void doubting(const std::function<void()>& check);

/// The order in which servers are asked. A phone stays with one for as long as it serves.
struct Failover {
    Urls urls;
    size_t current = 0;
    size_t named = 0;  ///< So many of them, from the first.

    /// Of several. Any later address may be of a dark site, and would only pass a request on to these.
    bool is_at_the_last_named() const { return named > 1 && current + 1 == named; }
    /// The named servers that are fit to ask, and then these, from the one that served last.
    Failover after(const Urls& named) const;
    void go_back_to(const std::string& url);
    /// At the first of them. False unless all are among its own, or one would get the others' phones.
    bool start_at(const Urls& homes);
};

class Aggregators {
  public:
    using Take = std::function<void(const std::string&)>;

    Aggregators(const Urls&, World&, const Timeouts&);

    /// How long a silence may last now. `longest_s` is its limit in `timeouts`.
    double limit_s(double longest_s) const;
    /// Gives `attempt` a server's address until it throws no `Setback`.
    void persist(const Take& attempt, double patience_s, Failover&);
    void persist(const Take& attempt, double patience_s, const Urls& named = {});
    /// The best of its servers is asked first, even if it failed in the last turn.
    void begin_turn() { of_turn_.reset(); }
    /// For an invitation's `servers`, which may be none. A turn's downloads and its upload share one.
    std::shared_ptr<Failover> failover(const Urls& named);
    /// The turn goes on at the app's address that served last.
    void pass_over(const Urls& named) { failover(named)->go_back_to(own_->urls[own_->current]); }
    void exchange(Request, const Reader&);
    Answer ask(const Request&);
    /// POSTs the JSON, or GETs if there is none.
    Answer ask(const std::string& url, const std::string& token = "", const std::string& json = "");
    /// Asks until `check` takes an answer's body, or `check_refuser` the address of a server that refuses.
    void call(const std::string& path, const std::string& token, const std::string& json, const Take& check,
              const Take& check_refuser = {});

    World& world;
    const Timeouts timeouts;
    const Urls urls;
    bool takes_expect = true, takes_patch = true;
    std::optional<std::string> authorities = "";
    Take on_unknown_certificate;

  private:
    std::shared_ptr<Failover> own_, of_turn_;
    Urls named_;
    Silences silences_;
};

}  // namespace layerfold
