// Sends one update until it has a receipt or a final refusal.
#pragma once
#include "trust.h"

namespace layerfold {

/// What must outlast the app, beside the body.
struct Update {
    std::string ticket, digest;
    std::string sent_to;  ///< The server that was last offered it, if any.
};

struct UploadHooks {
    /// Tried once, after `key_revoked`. Without one, the old ticket still gets the final answer.
    std::function<std::optional<std::string>()> new_ticket;
    /// The update has changed, and is about to be sent.
    std::function<void()> on_change;
};

std::string digest_of(const File& body, const Cancellation&);
/// The `named` servers are asked first.
Receipt upload(Aggregators&, Anchor&, Update&, const File& body, const UploadHooks&, const Urls& named);
/// False if its key was revoked. It throws if the round is over.
bool is_live(Aggregators&, Anchor&, const std::string& ticket);
/// None means that the round is open and does not have it.
std::optional<Receipt> find(Aggregators&, Anchor&, const Update&);

}  // namespace layerfold
