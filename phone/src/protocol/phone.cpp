#include "phone.h"

#include "crypto.h"

namespace layerfold {
namespace {

constexpr uint64_t LONGEST_MANIFEST_BYTES = 64 << 20;
constexpr int TIMES_ASKED_AGAIN = 2;

void require_no_older(uint64_t number, uint64_t seen) {
    if (number < seen) throw Setback("an answer older than one already seen");
}

std::string query_for(const std::string& model) { return model.empty() ? "" : "?model=" + name_of(model); }

Json json_of(const Profile& profile) {
    return {{"budget", profile.budget}, {"reach", profile.reach}, {"device_class", profile.device_class}};
}

}  // namespace

Names files_of(const VersionRef& ref, const Manifest& manifest) {
    Names names{ref.manifest};
    for (const auto& [role, file] : manifest.files()) names.insert(file.name);
    return names;
}

Phone::Phone(const App& app, std::string token, World& world, FolderOf folder_of, Kept& kept)
    : servers(app.urls, world, app.timeouts),
      anchor(servers, app.root_key, app.cluster, kept.keyring),
      token_(std::move(token)),
      app_(app),
      folder_of_(std::move(folder_of)),
      kept_(kept) {}

Json Phone::message_for(const Profile& profile, const std::vector<Offer>& offers) const {
    const Seen& seen = kept_.seen;
    Json message = {{"profile", json_of(profile)},
                    {"seen_version", offers.empty() ? seen.of("").version : 0},
                    {"masks", app_.masking.has_value()},
                    {"last_turn", nullptr}};
    if (app_.masking) message["terms_format"] = TERMS_FORMAT;
    if (const TurnReport& last = kept_.last_turn; !last.outcome.empty()) {
        message["last_turn"] = {{"outcome", last.outcome}, {"stage", last.stage}, {"app", last.app}};
        if (!last.model.empty()) message["last_turn"]["model"] = last.model;
    }
    for (const auto& [name, own_profile] : offers) {
        Json offer = {{"model", name}};
        if (auto known = seen.ids.find(name); known != seen.ids.end()) {
            if (!known->second.empty()) offer["model"] = known->second;
            if (uint64_t version = seen.of(known->second).version) offer["seen_version"] = version;
        }
        if (own_profile) offer["profile"] = json_of(*own_profile);
        message["models"].push_back(offer);
    }
    return message;
}

std::variant<ComeBack, Invited> Phone::check_in(const Profile& profile, const std::vector<Offer>& offers) {
    Json message = message_for(profile, offers);
    if (app_.required && !has_account) message["lacks_account"] = true;
    Urls& homes = kept_.seen.homes;
    if (!app_.keeps_order && servers.failover({})->start_at(homes)) message["homes"] = homes;
    std::variant<ComeBack, Invited> answer;
    auto take = [&](const std::string& body) {
        answer = check_in_answer(body);
        if (auto* invited = std::get_if<Invited>(&answer)) check(*invited, offers);
    };
    try {
        servers.call("/v1/check-in", token_, text_of(message), take,
                     [&](const std::string& url) { anchor.check_server(url); });
    } catch (const Verdict&) {
        homes.clear();
        throw;
    }
    homes = std::visit([](const auto& told) { return told.homes; }, answer);
    World& world = servers.world;
    if (auto* invited = std::get_if<Invited>(&answer)) {
        kept_.next_check_in_at = world.unix_s() + invited->next_check_in_s, kept_.last_turn = {};
        has_account |= invited->budget.has_value();
    } else {
        const ComeBack& told = std::get<ComeBack>(answer);
        kept_.next_check_in_at =
            world.unix_s() + told.after_s + (told.before_s - told.after_s) * world.draw();
    }
    return answer;
}

void Phone::check(Invited& invited, const std::vector<Offer>& offers) {
    uint64_t version = invited.base.version;
    auto seat = seat_of(invited.ticket);
    if (invited.round != version + 1 || (seat && seat->round != invited.round))
        throw Verdict(LF_UNSOUND, "the invitation is not for the round after " + std::to_string(version));
    std::vector<std::string> names;
    for (const Offer& offer : offers) names.push_back(offer.name);
    require_among(invited.base.model, names);
    inviter = invited.base.model;
    if (seat && seat->scope != scope_of(invited.base.model))
        throw Verdict(LF_UNSOUND, "the invitation's ticket is for another model");
    servers.begin_turn();
    require_no_older(version, kept_.seen.of(invited.base.model).version);
    double limit_s = servers.timeouts.call_patience_s + servers.timeouts.answer_s;
    auto comes_within = [&](double most_s) {
        return servers.world.within(most_s, [&] { verify(invited.base, invited.source); });
    };
    const Urls& named = invited.source.named;
    if (named.empty() || !comes_within(limit_s / 2)) {
        servers.pass_over(named);  // The phone's network may reach none of them.
        if (!comes_within(limit_s)) throw Setback("the invitation's manifest did not come", Setback::last);
    }
    if (const auto& kit = invited.kit) {
        std::string statement = "layerfold kit 1 " + invited.base.manifest + " " + kit->name + " " +
                                std::to_string(kit->size_bytes);
        if (!anchor.believes(invited.kit_signature,
                             statement))  // If the key was just replaced, this server invites again.
            throw Setback("the kit is not signed by manifest_key", Setback::unsound | Setback::stay);
    }
}

void Phone::require_privacy(const Invited& invited) const {
    const auto &budget = invited.budget, &required = app_.required;
    if (required && !(invited.is_private() && budget && budget->epsilon <= required->epsilon &&
                      budget->delta <= required->delta))
        throw Verdict(LF_NOT_PRIVATE, "the round has no privacy budget as tight as this app requires");
}

void Phone::require_masks(const Invited& invited) const {
    if (invited.terms.empty() ? app_.masking && app_.masking->is_required : !app_.masking)
        throw Failure(LF_NOT_MASKED, app_.masking ? "the round has no masks, and this app requires them"
                                                  : "the round needs the config's masks");
}

Terms Phone::terms(Invited& invited, bool is_made) {
    Folder& folder = folder_of_(invited.source.model);
    try {
        FileSource unsealed = invited.source.unsealed();
        fetch(servers, folder, unsealed, {invited.terms, LONGEST_TERMS_BYTES}, true);
    } catch (const Verdict& verdict) {
        if (verdict.reason != "not_found") throw;
        throw Verdict(LF_REFUSED, "the round's terms are no longer served", "stale");
    }
    auto seat = seat_of(invited.ticket);
    require(seat.has_value(), LF_NOT_MASKED, "the invitation's ticket cannot be read");
    Terms terms(folder.text_of(invited.terms), seat->maker, is_made);
    terms.require_safe(app_.masking.value(), invited, app_.cluster, servers.world.unix_s());
    terms.require_own_voucher(*app_.masking, *seat);
    return terms;
}

bool Phone::is_deleted(const std::string& scope) try {
    servers.call("/v1/deleted/" + scope, "", "", [](const std::string& body) {
        read_json(body, "the answer", LF_UNSOUND, [](const Json& json) { json.at("rho").get<double>(); });
    });
    return true;
} catch (const Verdict& verdict) {
    if (verdict.status != LF_REFUSED) throw;
    return false;
}

Release Phone::release(const std::string& name) {
    Release release;
    std::string token_hash = to_hex(sha256(token_));
    servers.call("/v1/release" + query_for(name), token_, "", [&](const std::string& body) {
        release = release_in(body);
        const std::string& model = release.target.model;
        require_among(model, std::vector(!name.empty(), name));
        std::string statement = "layerfold release 1 " + std::to_string(release.number) + " " +
                                std::to_string(release.target.version) + " " + release.target.manifest + " " +
                                token_hash + ending_for(model);
        if (!anchor.believes(release.signature, statement) ||
            (!release.int8_signature.empty() &&
             !anchor.believes(release.int8_signature, statement + " int8")))
            throw Verdict(LF_UNSOUND, "the release is not signed by manifest_key");
        const std::optional<FileRef>& file = release.runnable;
        statement += " runnable " + (file ? file->name + " " + std::to_string(file->size_bytes) : "none");
        if ((file || !release.runnable_signature.empty()) && !anchor.believes(release.runnable_signature, statement))
            throw Verdict(LF_UNSOUND, "the release's runnable model is not signed by manifest_key");
        require_no_older(release.number, kept_.seen.of(model).release);
        if (kept_.seen.has_left(model, token_hash, release.number))
            throw Setback("a release of a model that was replaced");
    });
    kept_.seen.follow(release.target.model, token_hash);
    kept_.seen.note(release.target.model, release.target.version, release.number);
    return release;
}

void Phone::verify(const VersionRef& ref, FileSource& source) {
    std::string number = std::to_string(ref.version), signature = ref.signature;
    Folder& folder = folder_of_(source.model);
    fetch(servers, folder, source, {ref.manifest, LONGEST_MANIFEST_BYTES}, true);
    if (verified_.count({ref.version, ref.manifest, ref.signature, ref.model})) return;
    std::string text = folder.text_of(ref.manifest);
    for (int asks_left = TIMES_ASKED_AGAIN; !anchor.believes(signature, text); asks_left--) {
        if (!asks_left)
            throw Verdict(LF_UNSOUND, "version " + number + "'s manifest is not signed by manifest_key");
        try {  // A sound signature fails once its key is replaced.
            servers.call("/v1/versions/" + number + query_for(ref.model), token_, "",
                         [&](const std::string& body) { signature = version_in(body).signature; });
        } catch (const Verdict& verdict) {
            if (verdict.status != LF_REFUSED) throw;
        }
    }
    if (Manifest found(text, "float32"); found.version != ref.version || found.model != ref.model)
        throw Verdict(LF_UNSOUND, "version " + number + " came with another's manifest");
    verified_.insert({ref.version, ref.manifest, ref.signature, ref.model});
    kept_.seen.note(ref.model, ref.version);
}

Manifest Phone::manifest(const VersionRef& ref, FileSource& source, const std::string& precision) {
    verify(ref, source);
    return Manifest(folder_of_(source.model).text_of(ref.manifest), precision);
}

void Phone::download(const VersionRef& ref, const Manifest& manifest, FileSource& source, Names spared) {
    Folder& folder = folder_of_(source.model);
    spared.merge(files_of(ref, manifest));
    folder.keep_only(spared);
    std::vector<FileRef> layers;
    for (const auto& layer : manifest.layers) layers.push_back(layer.file);
    if (!layers.empty() &&
        std::all_of(layers.begin(), layers.end(), [&](const FileRef& file) { return folder.lacks(file.name); }))
        begin_all(servers, folder, source, ref.manifest + "." + manifest.precision, layers);
    for (const auto& [role, file] : manifest.files()) fetch(servers, folder, source, file);
}

Receipt Phone::upload(const Invited& invited, const Profile& profile, Update& update, const File& body,
                      const std::function<void()>& on_change) {
    require_privacy(invited);
    return layerfold::upload(servers, anchor, update, body,
                             {[&] { return new_ticket(invited, profile); }, on_change}, invited.source.named);
}

/// One under which the same bytes can count.
std::optional<std::string> Phone::new_ticket(const Invited& old, const Profile& profile) try {
    auto answer = check_in(profile, std::vector(!old.base.model.empty(), Offer{name_of(old.base.model)}));
    auto* anew = std::get_if<Invited>(&answer);
    if (anew) require_privacy(*anew);
    if (anew && anew->base.manifest == old.base.manifest && anew->private_layers == old.private_layers &&
        anew->terms == old.terms)
        return anew->ticket;
    return {};
} catch (const Verdict&) {
    return {};
}

}  // namespace layerfold
