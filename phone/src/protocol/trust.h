// Which keys and certificate authorities a phone believes.
#pragma once
#include "asking.h"

namespace layerfold {

struct Keyring {
    uint64_t number = 0;
    std::string manifest_key, authorities, cluster;
    /// Each with its last round, by scope.
    std::vector<std::pair<std::string, std::map<std::string, uint64_t>>> earlier_keys;

    Keyring() = default;
    explicit Keyring(const std::string& text);
    const std::string& key_of(const Seat*) const;
};

/// Follows the keyring that the root signs, and fetches it again whenever what it has stops working.
class Anchor {
  public:
    /// It keeps `saved` up to date. One of another root or cluster is ignored.
    Anchor(Aggregators&, std::string root_key, std::string cluster, SignedKeyring& saved);
    Anchor(const Anchor&) = delete;

    /// By today's key, or by the one that signs the receipts of that round and model.
    bool believes(const std::string& signature, std::string_view data, const Seat* of = nullptr);
    /// Throws if the address has passed to another cluster.
    void check_server(const std::string& url);

  private:
    void on_unknown_certificate(const std::string& address);
    void refresh(Aggregators&);
    void take(const std::string& info);
    void adopt(const SignedKeyring&);

    Aggregators& servers_;
    std::string root_key_, cluster_;
    SignedKeyring& saved_;
    Keyring ring_;
};

}  // namespace layerfold
