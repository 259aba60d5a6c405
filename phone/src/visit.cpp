#include "visit.h"

#include <cstdio>
#include <filesystem>

#include "masked_body.h"

namespace layerfold {
namespace {

/// Longer than any server asks for. The phone's date may have been wrong when it was told.
constexpr double LONGEST_WAIT_S = 8 * 86'400;
/// Until a turn that was cut short goes on, and until a check-in that failed is tried again. Up to as much is
/// added.
constexpr double RESUME_S = 30, AFTER_FAILURE_S = 900;
/// A comparison's time in a round that invites past its deadline.
constexpr double OVERDUE_S = 10;

std::shared_ptr<File> locked(const std::string& folder) {
    std::error_code error;
    std::filesystem::create_directories(folder + "/files", error);
    require(!error, LF_DISK, "cannot create " + folder + "/files: " + error.message());
    return File::locked(folder + "/lock");
}

/// A whole layer is masked at once.
uint64_t masking_bytes(const Terms& terms) {
    uint64_t most_values = 0;
    for (const Terms::Layer& layer : terms.layers) most_values = std::max(most_values, layer.values);
    return sizeof(float) * most_values;
}

bool may_pass(lf_status status) {
    return std::set{LF_CANCELLED, LF_UNAVAILABLE, LF_UNSOUND, LF_DAMAGED, LF_DISK, LF_NO_MEMORY}.count(
        status);
}

/// Whatever the text can bring about has the same word as a receipt.
std::string outcome_of(lf_status status, const std::string& reason) {
    if (std::set{LF_OK, LF_NO_TEXT, LF_DIVERGED, LF_BAD_ARGUMENT}.count(status)) return "finished";
    return reason == "stale" ? "late" : lf_status_name(status);
}

}  // namespace

Visit::Visit(const App& app, const std::string& folder, std::optional<std::string> app_version,
             const std::string& token, World& world, const Cancellation& cancellation)
    : world_(world),
      cancellation_(cancellation),
      masking_(app.masking),
      account_{folder + "/turns", app.required},
      app_version_(std::move(app_version)),
      notes_path_(folder + "/notes"),
      body_path_(folder + "/body"),
      lock_(locked(folder)),
      folder_(folder + "/files", cancellation),
      notes_(loaded(app.cluster)),
      phone_(app, token, world, folder_, notes_.kept) {}

Notes Visit::loaded(const std::string& cluster) const {
    try {
        if (auto file = File::if_there(notes_path_)) {
            Notes notes = Notes::decoded(file->read(file->size_bytes(), 0));
            if (notes.cluster == cluster) return notes;
        }
    } catch (const Failure& failure) {
        if (failure.status != LF_DISK) std::remove(notes_path_.c_str());
        throw;
    }
    return {cluster};
}

void Visit::save() const {
    std::string text = notes_.encoded();
    File::replace(notes_path_, [&](File& file) { file.write(text.data(), text.size(), 0); });
}

void Visit::enter(const char* stage) {
    notes_.stage = stage, notes_.app = app_version_.value_or("");
    save();
}

Names Visit::kept_files() const {
    Names names = notes_.training_files;
    for (const Names& more : {notes_.release_files, notes_.earlier_release_files})
        names.insert(more.begin(), more.end());
    return names;
}

Receipt Visit::turn(const lf_task& task, const OrtApiBase* runtime) try {
    if (!notes_.stage.empty())
        notes_.kept.last_turn = {"killed", std::exchange(notes_.stage, ""), notes_.app};
    if (!app_version_) notes_.kept.last_turn = {};
    if (notes_.invitation.empty()) {
        check_in(task);
    } else if (notes_.update.digest.empty()) {
        enter("download");
        phone_.receipt({notes_.update.ticket, std::string(32, '0'), ""});  // It throws if the round is over.
    }
    Invited invited(notes_.invitation);
    phone_.require_privacy(invited), phone_.require_masks(invited);
    if (notes_.update.digest.empty()) make_update(invited, task, runtime);
    Receipt receipt = upload(invited);
    end(LF_OK, "");
    return receipt;
} catch (const std::exception& cause) {
    auto* verdict = dynamic_cast<const Verdict*>(&cause);
    end(status_of(cause), verdict ? verdict->reason : "");
    throw;
}

void Visit::check_in(const lf_task& task) {
    if (notes_.kept.next_check_in_at > world_.unix_s())
        throw Verdict(LF_NOT_NOW, "the next check-in is not due");
    enter("check_in");
    auto answer = phone_.check_in(notes_.profile = {task.budget, task.reach, task.device_class});
    if (auto* told = std::get_if<ComeBack>(&answer))
        throw Verdict(LF_NOT_NOW, "the phone is to come back later", told->reason);
    const Invited& invited = std::get<Invited>(answer);
    notes_.invitation = invited.text, notes_.deadline_at = world_.unix_s() + invited.deadline_s;
    notes_.update = {invited.ticket, "", ""};
}

void Visit::make_update(Invited& invited, lf_task task, const OrtApiBase* runtime) {
    require(invited.kit.has_value(), LF_NO_KIT,
            "the cluster has no kit: its operator must run `layerfold kit`");
    std::optional<Terms> terms;
    if (!invited.terms.empty()) terms.emplace(phone_.terms(invited)).bind(invited);
    if (terms) account_.require_a_turn(*terms, false);
    Manifest manifest = phone_.manifest(invited.base, invited.source, invited.precision);
    manifest.assets.clear();
    notes_.training_files = files_of(invited.base, manifest);
    notes_.training_files.insert(invited.kit->name);
    enter("download");
    phone_.download(invited.base, manifest, invited.source, kept_files());
    FileSource unsealed = invited.source.unsealed();
    fetch(phone_.servers, folder_, unsealed, *invited.kit);

    enter("training");
    auto scales_of = [&](size_t layer) {
        const auto& file = manifest.layers[layer].scales;
        cancellation_.check();
        return file                        ? fetch(phone_.servers, folder_, invited.source, *file, true),
               folder_.text_of(file->name) : "";
    };
    TrainingHooks hooks{[&](const Scorer& score) { compare(invited, score); }, {}};
    if (terms)
        hooks.write = [&](auto&... trained) {
            account_.require_a_turn(*terms, true);
            write_masked_body(trained..., *terms,
                              {*masking_, notes_.profile.device_class, invited.compared, scales_of});
        };
    if (terms) task.spare_memory_bytes -= std::min<uint64_t>(task.spare_memory_bytes, masking_bytes(*terms));
    task.kit = invited.kit->name.c_str(), task.body_path = body_path_.c_str();
    train(task, invited, folder_, runtime, cancellation_, hooks);
    auto body = File::if_there(body_path_);
    require(bool(body), LF_DAMAGED, "the update was deleted");
    notes_.update.digest = digest_of(*body, cancellation_);
}

/// A comparison must not cost the phone its update, so it gets half of the time that the round has left.
void Visit::compare(Invited& invited, const Scorer& score) {
    Cancellation in_time([&] { cancellation_.check(), world_.check_deadline(); });
    try {
        world_.within(invited.deadline_s ? (notes_.deadline_at - world_.unix_s()) / 2 : OVERDUE_S, [&] {
            for (const VersionRef& ref : invited.compared) {
                Manifest manifest = phone_.manifest(ref, invited.source, invited.compared_precision);
                manifest.assets.clear();
                phone_.download(ref, manifest, invited.source, kept_files());
                score(manifest, in_time);
            }
        });
    } catch (const std::exception& cause) {
        if (status_of(cause) == LF_CANCELLED) throw;
    }
    folder_.keep_only(kept_files());
}

Receipt Visit::upload(const Invited& invited) {
    enter("upload");
    auto body = File::if_there(body_path_);
    if (body && digest_of(*body, cancellation_) == notes_.update.digest)
        return phone_.upload(invited, notes_.profile, notes_.update, *body, [&] { save(); });
    if (auto receipt = phone_.receipt(notes_.update)) return *receipt;
    notes_.invitation.clear();  // Other bytes could race with an earlier attempt.
    throw Failure(LF_DAMAGED, "the saved update is damaged, so this round goes on without it");
}

void Visit::end(lf_status status, const std::string& reason) noexcept try {
    Kept& kept = notes_.kept;
    has_failed_ = status != LF_OK && status != LF_NOT_NOW && reason != "stale";
    // A turn that was cut short is later found to be stale, and the first cause says more.
    bool is_news = status != LF_NOT_NOW && (reason != "stale" || kept.last_turn.outcome.empty());
    if (std::string outcome = outcome_of(status, reason); is_news)
        kept.last_turn = {outcome, outcome == "finished" ? "" : notes_.stage, notes_.app};
    kept.next_check_in_at = std::min(kept.next_check_in_at, world_.unix_s() + LONGEST_WAIT_S);
    notes_.stage.clear();
    if (!may_pass(status)) notes_.invitation.clear();
    if (notes_.invitation.empty()) notes_.update = {}, std::remove(body_path_.c_str());
    std::remove((body_path_ + ".partial").c_str());
    Names wanted = kept_files();
    for (const std::string& name : folder_.names())
        if ((name.find("-manifest.") != name.npos || name.find("-terms.") != name.npos) &&
            !wanted.count(name))
            folder_.remove(name);
    save();
} catch (const std::exception&) {  // The older notes are still true, and the next call asks the servers.
}

double Visit::next_turn_s() const {
    if (!notes_.invitation.empty()) return RESUME_S * (1 + world_.draw());
    double wait_s = notes_.kept.next_check_in_at - world_.unix_s();
    return std::max(wait_s, has_failed_ ? AFTER_FAILURE_S * (1 + world_.draw()) : 0);
}

Visit::Released Visit::release(const std::string& precision) {
    Release release = phone_.release();
    save();
    Manifest manifest =
        phone_.manifest(release.target, release.source, precision.empty() ? release.precision() : precision);
    phone_.download(release.target, manifest, release.source, kept_files());
    if (Names names = files_of(release.target, manifest); names != notes_.release_files)
        notes_.earlier_release_files = std::exchange(notes_.release_files, names);
    save();
    folder_.keep_only(kept_files());
    Released released{
        release.number, release.target.version, {{"manifest", folder_.path_of(release.target.manifest)}}};
    for (const auto& [role, file] : manifest.files())
        released.paths.emplace_back(role, folder_.path_of(file.name));
    return released;
}

}  // namespace layerfold
