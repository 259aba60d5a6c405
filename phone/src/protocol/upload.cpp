#include "upload.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "crypto.h"

namespace layerfold {
namespace {

constexpr double HASTE = 0.25;  ///< Of `first_s`.

struct NotReceived {
    uint64_t held_bytes;
    bool is_a_server_lost;
};
using Known = std::variant<NotReceived, Receipt>;

Known look_up(Aggregators& servers, const std::string& url, const Update& update) {
    Answer answer = servers.ask(url + "/v1/updates/" + update.digest, update.ticket);
    if (auto problem = problem_in(answer.body);
        answer.status != 200 && problem && problem->reason == "not_received")
        return NotReceived{number_in(answer["upload-offset"]).value_or(0),
                           answer.headers.count("layerfold-server-lost") > 0};
    return receipt_in(answer.accepted());
}

Known look_up_twice(Aggregators& servers, const std::string& url, const Update& update) try {
    return look_up(servers, url, update);
} catch (const Setback& setback) {
    if (!setback.is(Setback::broken) || setback.is(Setback::silent)) throw;
    return look_up(servers, url, update);
}

/// A counted update gets these too, if its request was spoiled on the way or reached another cluster.
bool is_about_the_request(const std::string& reason) {
    return reason == "bad_ticket" || reason == "bad_request" || reason == "not_found" || reason == "conflict";
}

bool refuses_the_method(const Answer& answer) {
    return ((answer.status >= 400 && answer.status <= 405) || answer.status == 501) && !problem_in(answer.body);
}

/// Lets out only a receipt that is signed for this update, and a refusal that is about it.
Known checked(Aggregators& servers, Anchor& anchor, const std::string& url, const Update& update,
              const std::function<Known()>& ask) {
    Known known;
    try {
        known = ask();
    } catch (const Verdict& refusal) {
        if (!is_about_the_request(refusal.reason)) throw;
        doubting([&] { anchor.check_server(url); });
        if (!std::holds_alternative<Receipt>(known = look_up(servers, url, update)))
            throw Setback(refusal.what() + std::string(", and then not_received"), Setback::hopeless);
    }
    if (const Receipt* receipt = std::get_if<Receipt>(&known)) {
        const Seat &theirs = receipt->seat, ours = seat_of(update.ticket).value_or(theirs);
        if (receipt->digest != update.digest || ours.round != theirs.round || ours.maker != theirs.maker ||
            ours.phone != theirs.phone || ours.scope != theirs.scope)
            throw Setback("a receipt for another update", Setback::hopeless);
        doubting([&] {
            if (!anchor.believes(receipt->signature, receipt->statement, &theirs))
                throw Verdict(LF_UNSOUND, "the receipt is not signed by manifest_key");
        });
    }
    return known;
}

class Upload {
  public:
    Upload(Aggregators& servers, Anchor& anchor, Update& update, const File& body, const UploadHooks& hooks,
           Failover& failover)
        : servers_(servers),
          failover_(failover),
          anchor_(anchor),
          update_(update),
          body_(body),
          hooks_(hooks),
          size_bytes_(body.size_bytes()),
          gains_(size_bytes_),
          cut_at_(update.sent_to),
          is_attempted_(!cut_at_.empty()),
          has_begun_(is_attempted_),
          may_hurry_(failover.urls.size() > 1 && servers.takes_expect &&
                     servers.limit_s(INFINITY) == servers.timeouts.first_s) {
        // The app may have dropped that address since.
        if (!std::count(failover.urls.begin(), failover.urls.end(), cut_at_)) cut_at_.clear();
    }

    Receipt attempt(const std::string& url) {
        bool was_begun = has_begun_;
        size_t gained = gains_.count;
        try {
            return under_a_live_ticket(url);
        } catch (Setback& setback) {
            setback.keeps_to_the_named = setback.reason == "overloaded";
            if (setback.reason == "overloaded" && !has_begun_)
                is_attempted_ = may_hurry_ = false;  // A look-up would find nothing, and costs the server a read.
            if (has_begun_ != was_begun || gains_.count > gained) setback.marks |= Setback::progressed;
            if (setback.is(Setback::silent |
                           Setback::stay))  // The next server knows if it was the link or the server.
                setback.marks &= ~Setback::stay, fell_silent_ = true;
            else if (!fell_silent_ && (setback.is(Setback::silent) || setback.is(Setback::hopeless) ||
                                       !setback.reason.empty()))
                cut_at_.clear();
            throw;
        }
    }

  private:
    Receipt under_a_live_ticket(const std::string& url) {
        try {
            return answer(url);
        } catch (const Setback& setback) {
            if (setback.reason != "key_revoked" || !std::exchange(may_renew_, false)) throw;
            auto renewed = hooks_.new_ticket();
            if (!renewed) throw;
            update_.ticket = *renewed;
            hooks_.on_change();
        }
        return answer(url);
    }

    Receipt answer(const std::string& url) {
        return std::get<Receipt>(checked(servers_, anchor_, url, update_, [&] { return ask_and_send(url); }));
    }

    /// After a silence or a moment offline, a phone has moved on from the server that holds its start.
    Known ask(std::string& url) {
        Known known = look_up(servers_, url, update_);
        auto* here = std::get_if<NotReceived>(&known);
        if (!here || here->held_bytes || cut_at_.empty() || cut_at_ == url || here->is_a_server_lost)
            return known;
        try {
            Known other = look_up_twice(servers_, cut_at_, update_);
            auto* there = std::get_if<NotReceived>(&other);
            if (!there || gains_.is_further(cut_at_, there->held_bytes))
                return failover_.go_back_to(url = cut_at_), other;
        } catch (const Setback& setback) {
            if (setback.reason == "in_progress") throw;
        } catch (const Verdict&) {
        }
        return known;
    }

    void note_offered_to(const std::string& url) {
        if (std::exchange(update_.sent_to, url) != url) hooks_.on_change();
    }

    /// A server that fails before it has asked for the body leaves nothing to look up at the next.
    Receipt send_in_haste(const std::string& url) {
        is_attempted_ = true, cut_at_ = url;
        note_offered_to(url);
        try {
            return send(url, std::nullopt, HASTE * servers_.timeouts.first_s);
        } catch (Setback& setback) {
            if (setback.is(Setback::broken) && !has_begun_) {
                is_attempted_ = false, may_hurry_ = !setback.is(Setback::silent);
                setback.marks &= ~Setback::silent;  // So short a wait says nothing of the link.
            }
            throw;
        }
    }

    Known ask_and_send(std::string url) {
        if (may_hurry_ && !is_attempted_ && !failover_.is_at_the_last_named()) return send_in_haste(url);
        Known known = is_attempted_ ? ask(url) : Known();
        is_attempted_ = true, cut_at_ = url, fell_silent_ = false;
        if (std::holds_alternative<Receipt>(known)) return known;
        uint64_t held_bytes = std::get<NotReceived>(known).held_bytes;
        gains_.sending_from(url, held_bytes);
        note_offered_to(url);
        if (!servers_.takes_patch) return send(url, std::nullopt);
        try {
            if (0 < held_bytes && held_bytes < size_bytes_) return send(url, held_bytes);
        } catch (const Setback& setback) {
            if (setback.reason != "offset_mismatch") throw;
            has_begun_ = true;
        }
        return send(url, has_begun_ ? std::optional<uint64_t>(0) : std::nullopt);
    }

    /// An `offset`, even 0, says that the body was begun before, and a full server takes those first.
    Receipt send(const std::string& url, std::optional<uint64_t> offset, double asked_s = INFINITY) {
        Sending sending{body_, offset.value_or(0), size_bytes_ - offset.value_or(0)};
        Request request{offset ? "PATCH" : "PUT", url + "/v1/updates/" + update_.digest,
                        bearer(update_.ticket)};
        if (offset) request.headers["Upload-Offset"] = std::to_string(*offset);
        if (servers_.takes_expect) request.headers["Expect"] = "100-continue";
        request.limits.idle_s = servers_.limit_s(servers_.timeouts.idle_s);
        const double receipt_s = servers_.limit_s(servers_.timeouts.receipt_s);
        request.limits.receipt_s = receipt_s, request.limits.asked_s = asked_s;
        // No server holds an answer back for a minute.
        request.headers["Prefer"] = "wait=" + std::to_string(static_cast<int>(std::min(receipt_s, 60.0)));
        request.sending = &sending;
        Answer answer;
        try {
            answer = servers_.ask(request);
        } catch (Setback& setback) {
            has_begun_ |= sending.has_begun;
            if (setback.is(Setback::broken) && sending.has_begun && !sending.was_unasked)
                setback.marks |= Setback::stay;
            throw;
        }
        has_begun_ |= sending.has_begun;
        if (answer.status == 417 && std::exchange(servers_.takes_expect, false))
            throw Setback("a proxy refuses Expect", Setback::stay);
        if (offset && refuses_the_method(answer)) {
            servers_.takes_patch = false;
            throw Setback("a proxy refuses PATCH", Setback::stay);
        }
        return receipt_in(answer.accepted());
    }

    Aggregators& servers_;
    Failover& failover_;
    Anchor& anchor_;
    Update& update_;
    const File& body_;
    const UploadHooks& hooks_;
    uint64_t size_bytes_;
    Gains gains_;
    std::string cut_at_;
    bool is_attempted_, has_begun_, may_hurry_, may_renew_ = true, fell_silent_ = false;
};

}  // namespace

std::string digest_of(const File& body, const Cancellation& cancellation) {
    constexpr uint64_t PIECE_BYTES = 1 << 17;
    XXH3_state_t state{};
    XXH3_128bits_reset(&state);
    for (uint64_t offset = 0, end = body.size_bytes(); offset < end; offset += PIECE_BYTES) {
        cancellation.check();
        std::string piece = body.read(std::min(PIECE_BYTES, end - offset), offset);
        XXH3_128bits_update(&state, piece.data(), piece.size());
    }
    XXH128_canonical_t hash;
    XXH128_canonicalFromHash(&hash, XXH3_128bits_digest(&state));
    return to_hex({reinterpret_cast<const char*>(hash.digest), sizeof hash.digest});
}

Receipt upload(Aggregators& servers, Anchor& anchor, Update& update, const File& body,
               const UploadHooks& hooks, const Urls& named) {
    std::shared_ptr<Failover> failover = servers.failover(named);
    Upload upload(servers, anchor, update, body, hooks, *failover);
    Receipt receipt;
    servers.persist([&](const std::string& url) { receipt = upload.attempt(url); },
                    servers.timeouts.transfer_patience_s, *failover);
    return receipt;
}

bool is_live(Aggregators& servers, Anchor& anchor, const std::string& ticket) {
    Update none{ticket, std::string(32, '0'), ""};
    bool is_revoked = false;
    auto attempt = [&](const std::string& url) {
        try {
            checked(servers, anchor, url, none, [&] { return look_up(servers, url, none); });
        } catch (const Setback& setback) {
            if (!(is_revoked = setback.reason == "key_revoked")) throw;
        }
    };
    servers.persist(attempt, servers.timeouts.call_patience_s);
    return !is_revoked;
}

std::optional<Receipt> find(Aggregators& servers, Anchor& anchor, const Update& update) {
    Known known;
    auto attempt = [&](const std::string& url) {
        known = checked(servers, anchor, url, update, [&] { return look_up(servers, url, update); });
    };
    servers.persist(attempt, servers.timeouts.call_patience_s);
    if (const Receipt* receipt = std::get_if<Receipt>(&known)) return *receipt;
    return {};
}

}  // namespace layerfold
