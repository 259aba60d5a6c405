// Requests that move from server to server until one succeeds.
#pragma once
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

class Aggregators {
  public:
    using Take = std::function<void(const std::string&)>;

    Aggregators(const Urls&, World&, const Timeouts&);

    /// How long a silence may last now. `longest_s` is its limit in `timeouts`.
    double limit_s(double longest_s) const;
    /// Gives `attempt` a server's address until it throws no `Setback`.
    void persist(const Take& attempt, double patience_s);
    void go_back_to(const std::string& url);
    void exchange(Request, const Reader&);
    Answer ask(const Request&);
    /// POSTs the JSON, or GETs if there is none.
    Answer ask(const std::string& url, const std::string& token = "", const std::string& json = "");
    /// Asks until `check` takes an answer's body.
    void call(const std::string& path, const std::string& token, const std::string& json, const Take& check);

    World& world;
    const Timeouts timeouts;
    const Urls urls;
    bool takes_expect = true, takes_patch = true;
    std::optional<std::string> authorities = "";
    Take on_unknown_certificate;

  private:
    size_t current_ = 0;
    Silences silences_;
};

}  // namespace layerfold
