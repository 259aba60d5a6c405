// All that the protocol asks of the network and the clock. Each file in this folder has a twin in
// layerfold/client/machine/, and both must replay tests/transcripts/.
#pragma once
#include <cmath>
#include <string_view>
#include <utility>
#include <vector>

#include "file.h"
#include "retry.h"

namespace layerfold {

using Headers = std::map<std::string, std::string>;
using Urls = std::vector<std::string>;

struct Limits {
    double whole_s = INFINITY, head_s = INFINITY, connect_s = INFINITY, idle_s = INFINITY,
           receipt_s = INFINITY, asked_s = INFINITY;
};

/// An update from `offset` on. The world notes here how far it came.
struct Sending {
    const File& body;
    uint64_t offset, size_bytes;
    bool has_begun = false, was_unasked = false;
};

struct Request {
    std::string method, url;
    Headers headers;
    Limits limits;
    std::string json;
    Sending* sending = nullptr;
    bool follows_redirects = false;
    std::optional<std::string> authorities;
};

struct AnswerHead {
    int status = 0;
    Headers headers;  ///< Their names are in lower case.

    std::string operator[](const std::string& name) const {
        return headers.count(name) ? headers.at(name) : "";
    }
};

/// Either may throw, or return false to hear no more.
struct Reader {
    std::function<bool(const AnswerHead&)> on_head;
    std::function<bool(std::string_view)> on_chunk;
};

class World {
  public:
    virtual ~World() = default;
    virtual double now_s() const = 0;
    virtual double unix_s() const = 0;
    /// From 0 to 1.
    virtual double draw() = 0;
    virtual Urls shuffled(Urls) = 0;
    virtual void sleep(double wait_s) = 0;
    /// A failure of the link is a `Setback` that is `broken`.
    virtual void exchange(const Request&, const Reader&) = 0;

    /// Whether `work` ended in time.
    bool within(double limit_s, const std::function<void()>& work) {
        struct Restore {
            double &deadline_s, outer_s;
            ~Restore() { deadline_s = outer_s; }
        } restore{deadline_s_, deadline_s_};
        deadline_s_ = std::min(deadline_s_, now_s() + limit_s);
        try {
            return work(), true;
        } catch (const Overdue&) {
            if (deadline_s_ == restore.outer_s) throw;
            return false;
        }
    }

    void check_deadline() const {
        if (now_s() >= deadline_s_) throw Overdue();
    }

  protected:
    double deadline_s_ = INFINITY;

  private:
    struct Overdue : std::exception {
        const char* what() const noexcept override { return "a comparison ran out of time"; }
    };
};

}  // namespace layerfold
