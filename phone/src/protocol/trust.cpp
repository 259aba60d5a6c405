#include "trust.h"

#include "crypto.h"

namespace layerfold {
namespace {

void believe(bool holds, const std::string& otherwise) {
    if (!holds) throw Verdict(LF_UNSOUND, otherwise);
}

}  // namespace

Keyring::Keyring(const std::string& text) {
    read_json(text, "the keyring", LF_UNUSABLE, [&](const Json& json) {
        expect(json.at("format") == 1, "its format is not 1, so the app may need an update");
        number = serial(json.at("number")), manifest_key = json.at("manifest_key");
        authorities = optional_text(json, "authorities"), cluster = optional_text(json, "cluster");
        for (const Json& each : optional(json, "earlier_keys")) {
            auto& [key, last_rounds] = earlier_keys.emplace_back();
            for (const auto& [scope, round] : optional(each, "last_rounds").items())
                last_rounds[scope] = serial(round);
            key = each.at("key"), last_rounds[""] = serial(each.at("last_round"));
        }
        if (cluster.empty())
            cluster = (earlier_keys.empty() ? manifest_key : earlier_keys[0].first).substr(0, 16);
    });
}

const std::string& Keyring::key_of(const Seat* seat) const {
    for (const auto& [key, last_rounds] : earlier_keys)
        if (seat && last_rounds.count(seat->scope) && seat->round <= last_rounds.at(seat->scope)) return key;
    return manifest_key;
}

Anchor::Anchor(Aggregators& servers, std::string root_key, std::string cluster, SignedKeyring& saved)
    : servers_(servers), root_key_(std::move(root_key)), cluster_(std::move(cluster)), saved_(saved) {
    servers.on_unknown_certificate = [this](const std::string& address) { on_unknown_certificate(address); };
    try {
        adopt(std::exchange(saved, {}));
    } catch (const Verdict&) {
    }
}

bool Anchor::believes(const std::string& signature, std::string_view data, const Seat* of) {
    if (is_signed(ring_.key_of(of), signature, data)) return true;
    refresh(servers_);
    return is_signed(ring_.key_of(of), signature, data);
}

void Anchor::check_server(const std::string& url) { take(servers_.ask(url + "/v1/info").accepted()); }

/// The server that showed the certificate answers for it. Any may do so for a CDN.
void Anchor::on_unknown_certificate(const std::string& address) {
    Urls own;
    for (const std::string& url : servers_.urls)
        if (origin_of(url) == origin_of(address)) own.push_back(url);
    Timeouts timeouts = servers_.timeouts;
    timeouts.call_patience_s = 0;
    Aggregators once(own.empty() ? servers_.urls : own, servers_.world, timeouts);
    once.authorities.reset();
    doubting([&] { refresh(once); });
}

void Anchor::refresh(Aggregators& servers) {
    servers.call("/v1/info", "", "", [&](const std::string& body) { take(body); });
}

void Anchor::take(const std::string& body) {
    Info info = info_in(body);
    believe(info.protocol == 1, "the server speaks protocol " + std::to_string(info.protocol) + ", not 1");
    adopt(info.keyring);
}

void Anchor::adopt(const SignedKeyring& offered) {
    believe(!offered.text.empty(),
            "the cluster has no keyring: its operator must run `layerfold keys endorse`");
    believe(is_signed(root_key_, offered.signature, "layerfold keyring\n" + offered.text),
            "the keyring is not signed by root_key");
    Keyring ring(offered.text);
    believe(ring.cluster == cluster_,
            "the server is of the cluster " + ring.cluster + ", and this phone of " + cluster_);
    believe(ring.number >= ring_.number, "the server offers a keyring that has been replaced");
    ring_ = ring, saved_ = offered, servers_.authorities = ring.authorities;
}

}  // namespace layerfold
