#include "visit.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>

#include "masked_body.h"

namespace layerfold {
namespace {

/// Until a turn that was cut short goes on, and until a check-in that failed is tried again. Up to as much is
/// added.
constexpr double RESUME_S = 30, AFTER_FAILURE_S = 900;
/// A model's costs are known from its last invitation. A phone that they keep away must hear of a cheaper recipe.
constexpr double COSTS_KEPT_S = 7 * 86'400;
/// The stage in which a private turn works on the text. No report tells how it ended.
constexpr char READING[] = "reading";
/// Phones kill apps for many reasons. A second time, it may be the text that does it.
constexpr int MOST_BROKEN_READINGS = 2;

std::shared_ptr<File> locked(const std::string& folder) {
    make_folder(folder);
    return File::locked(folder + "/lock");
}

/// A whole layer is masked at once.
uint64_t masking_bytes(const Terms& terms) {
    uint64_t most_values = 0;
    for (const Terms::Layer& layer : terms.layers) most_values = std::max(most_values, layer.values);
    return sizeof(float) * most_values;
}

/// A kit can run longer on certain words, so a private turn takes 1, 2, 4 or 8 seconds, and so on.
/// The steps are shorter near the deadline, which was `left_s` away as it began.
double padding_s(double taken_s, double left_s) {
    double end_s = std::exp2(std::ceil(std::log2(std::max(1.0, taken_s))));
    for (double part : {3 / 4.0, 7 / 8.0, 15 / 16.0, 31 / 32.0})
        if (part * left_s >= taken_s) end_s = std::min(end_s, part * left_s);
    return end_s - taken_s;
}

/// Names hold their files' hashes. It has 53 bits, so that a double or a Java long keeps it.
uint64_t id_of(const Names& files) {
    uint64_t id = 0;
    for (const std::string& name : files) id = XXH3_64bits_withSeed(name.data(), name.size(), id);
    return id >> 11;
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
      account_{folder + "/turns", app.required, app.cluster, token},
      app_version_(std::move(app_version)),
      folder_(folder),
      notes_path_(folder + "/notes"),
      lock_(locked(folder)),
      notes_(loaded(app.cluster)),
      phone_(
          app, token, world, [this](const std::string& id) -> Folder& { return shelf_of(id).folder; },
          notes_.kept) {}

Notes Visit::loaded(const std::string& cluster) {
    try {
        Notes notes = Notes::read(notes_path_);
        notes.follow_the_date(world_.unix_s());
        if (notes.cluster == cluster) return notes;
        was_anothers_folder_ = !notes.kept.keyring.text.empty();
    } catch (const Failure& failure) {
        if (failure.status != LF_DISK) std::remove(notes_path_.c_str());
        throw;
    }
    return {cluster};
}

void Visit::save() {
    if (!is_anothers_folder()) notes_.save(notes_path_);
}

/// For what only serves a report, or saves a request.
void Visit::save_if_possible() try { save(); } catch (const Failure& failure) {
    if (failure.status != LF_DISK) throw;
}

bool Visit::give_up_training_files() {
    bool had_any = false;
    for (auto& [name, each] : shelves_) had_any |= each.give_up_training_files();
    for (const auto& [name, own] : notes_.models)  // Those that this call does not name.
        if (!own.training_files.empty())
            had_any |= Shelf(folder_, name, notes_, cancellation_).give_up_training_files();
    return had_any;
}

/// The start of a release that does not fit would take the room of every turn.
void Visit::give_up_coming_releases() {
    for (auto& [name, own] : notes_.models) {
        if (std::exchange(own.coming_release_files, {}).empty()) continue;
        Shelf place(folder_, name, notes_, cancellation_);
        place.folder.keep_only(place.kept_files());
    }
}

/// Even in place of all that turns have fetched. A disk that cannot tell may have room.
bool Visit::lacks_room(const Shelf& place, const Manifest& release) {
    std::error_code unknown;
    uint64_t room_bytes = std::filesystem::space(folder_, unknown).available, wanted_bytes = 0;
    if (unknown) return false;
    Names counted;
    for (const auto& [role, file] : release.files())
        if (counted.insert(file.name).second)
            wanted_bytes += file.size_bytes - std::min(file.size_bytes, place.folder.held_bytes(file.name));
    for (const auto& [name, own] : notes_.models) {
        if (own.training_files.empty()) continue;
        Shelf other(folder_, name, notes_, cancellation_);
        for (const std::string& file : own.training_files) room_bytes += other.folder.held_bytes(file);
    }
    return wanted_bytes > room_bytes;
}

std::string Visit::model_in_turn() const { return chosen_ ? name_of(chosen_->name) : ""; }

void Visit::note_stage(const char* stage) {
    notes_.stage = stage, notes_.app = app_version_.value_or("");
    notes_.stage_model = model_in_turn();
}

void Visit::enter(const char* stage) { note_stage(stage), save(); }

Shelf& Visit::shelf(const std::string& name) {
    return shelves_.try_emplace(name, folder_, name, notes_, cancellation_).first->second;
}

Shelf& Visit::shelf_of(const std::string& model_id) {
    return shelves_.at(shelves_.count("") ? "" : name_of(model_id));
}

Receipt Visit::turn(const Tasks& tasks, const OrtApiBase* runtime) try {
    if (notes_.stage == READING) notes_.stage.clear();
    if (!notes_.stage.empty())
        notes_.kept.last_turn = {"killed", std::exchange(notes_.stage, ""), notes_.app, notes_.stage_model};
    if (!app_version_) notes_.kept.last_turn = {};
    begin_or_resume(within_means(tasks));
    Invited invited(chosen_->notes.invitation);
    if (chosen_->notes.update.digest.empty()) make_update(invited, *tasks.at(chosen_->name), runtime);
    Receipt receipt = upload(invited);
    end(LF_OK, "");
    return receipt;
} catch (const std::exception& cause) {
    auto* verdict = dynamic_cast<const Verdict*>(&cause);
    end(status_of(cause), verdict ? verdict->reason : "");
    if (is_disk_full(cause)) give_up_coming_releases(), give_up_training_files();
    throw;
}

double Visit::due_at(const Shelf& place) const {
    return notes_.due_at.count(place.key) ? notes_.due_at.at(place.key) : 0;
}

bool Visit::is_due(const Tasks& tasks) {
    return std::any_of(tasks.begin(), tasks.end(),
                       [&](const auto& each) { return due_at(shelf(each.first)) <= world_.unix_s(); });
}

/// The wait may be a private model's rest, so a model that was not offered keeps only the start of it.
void Visit::note_the_wait(const Profiles& offered) {
    double at = notes_.kept.next_check_in_at, now = notes_.checked_in_at = world_.unix_s();
    for (const auto& [name, each] : shelves_) {
        double& due = notes_.due_at[each.key];
        due = offered.count(name) ? at : std::max(due, std::min(at, now + AFTER_FAILURE_S));
    }
}

/// Until a model's costs are known, its profile is the most that its task allows. Throws LF_TOO_COSTLY.
Profile Visit::profile_of(const std::string& name, const lf_task& task) {
    const ModelNotes& own = shelf(name).notes;
    bool is_known = std::abs(world_.unix_s() - own.costs_at) < COSTS_KEPT_S;
    Costs::Fit fit = (is_known ? own.costs : Costs()).plan(task);
    return {fit.budget, fit.reach, task.device_class};
}

/// Those that the device affords now or has begun, or all if there is none.
Visit::Tasks Visit::within_means(const Tasks& tasks) {
    Tasks kept;
    for (const auto& [name, task] : tasks) try {
            if (!shelf(name).has_turn()) profile_of(name, *task);
            kept[name] = task;
        } catch (const Failure& failure) {
            if (failure.status != LF_TOO_COSTLY) throw;
            passed_over_.insert(name);
        }
    if (kept.empty()) passed_over_.clear();
    return kept.empty() ? tasks : kept;
}

/// A model that cannot be trained needs phones most, and would take every turn.
Visit::Tasks Visit::next_in_line(const Tasks& tasks) {
    Tasks first;
    for (const auto& each : tasks)
        if (!shelf(each.first).notes.gives_way) first.insert(each);
    if (unfinished(first) || is_due(first) || (!first.empty() && !is_due(tasks))) return first;
    end_giving_way();
    return tasks;
}

void Visit::end_giving_way() {
    for (auto& [name, each] : shelves_) each.notes.gives_way = false;
}

Shelf* Visit::unfinished(const Tasks& tasks) {
    for (const auto& [name, task] : tasks)
        if (shelf(name).has_turn()) return &shelf(name);
    return nullptr;
}

void Visit::begin_or_resume(const Tasks& tasks) {
    Tasks first = next_in_line(tasks);
    if (!(chosen_ = unfinished(first))) {
        if (is_due(first)) try {
                return check_in(first);
            } catch (const Verdict& verdict) {  // The cluster may lack all of those that went first.
                if (verdict.status != LF_REFUSED || chosen_ || first == tasks) throw;
                end_giving_way();
                Tasks others = tasks;
                for (const auto& each : first) others.erase(each.first);
                if (!unfinished(others) && !is_due(others)) throw;
                return begin_or_resume(others);
            }
        if (!(chosen_ = unfinished(tasks))) throw Verdict(LF_NOT_NOW, "the next check-in is not due");
    }
    ModelNotes& own = chosen_->notes;
    if (!own.update.digest.empty()) return;
    note_stage("download"), save_if_possible();  // The files of a round that is over may have filled the disk.
    if (is_live(phone_.servers, phone_.anchor, own.update.ticket)) return;
    own.invitation.clear();  // The revoked key may have signed its kit, too.
    check_in({*tasks.find(chosen_->name)});
}

void Visit::check_in(const Tasks& tasks) {
    Profiles profiles;
    for (const auto& [name, task] : tasks) profiles[name] = profile_of(name, *task);
    enter("check_in");
    std::vector<Offer> offers;
    for (const auto& [name, profile] : profiles)
        if (!name.empty()) offers.push_back({name, profile});
    std::variant<ComeBack, Invited> answer;
    phone_.has_account = account_.exists();
    try {
        answer = phone_.check_in(profiles.begin()->second, offers);
    } catch (const std::exception&) {
        if (phone_.inviter) chosen_ = &shelf_of(*phone_.inviter);  // So that it gives way.
        throw;
    }
    note_the_wait(profiles);
    if (auto* told = std::get_if<ComeBack>(&answer))
        throw Verdict(LF_NOT_NOW, "the phone is to come back later", told->reason);
    const Invited& invited = std::get<Invited>(answer);
    chosen_ = &shelf_of(invited.base.model);
    account_.recall(invited, [this](const std::string& scope) { return phone_.is_deleted(scope); });
    ModelNotes& own = chosen_->notes;
    own.invitation = invited.text, own.deadline_at = world_.unix_s() + invited.deadline_s;
    own.profile = profiles.at(chosen_->name), own.update = {invited.ticket, "", ""};
    own.broken_readings = 0, own.has_compared = false;
}

void Visit::make_update(Invited& invited, lf_task task, const OrtApiBase* runtime) {
    Folder& folder = chosen_->folder;
    ModelNotes& own = chosen_->notes;
    std::string body_path = chosen_->body_path();
    phone_.require_privacy(invited), phone_.require_masks(invited);
    require(invited.kit.has_value(), LF_NO_KIT,
            "the cluster has no kit: its operator must run `layerfold kit`");
    std::optional<Terms> terms;
    if (!invited.terms.empty()) terms.emplace(phone_.terms(invited)).bind(invited);
    account_.require_a_turn(invited, terms, false);
    Manifest manifest = phone_.manifest(invited.base, invited.source, invited.precision);
    manifest.assets.clear();
    own.training_files = files_of(invited.base, manifest);
    own.training_files.insert(invited.kit->name);
    if (terms) own.training_files.insert(invited.terms);
    enter("download");
    phone_.download(invited.base, manifest, invited.source, chosen_->kept_files());
    FileSource unsealed = invited.source.unsealed();
    fetch(phone_.servers, folder, unsealed, *invited.kit);
    TrainingHooks hooks = comparison(invited);

    enter("training");
    if (invited.is_private()) hooks.before_reading = [&] { begin_reading(invited, terms); };
    if (terms && !invited.is_private()) {
        hooks.used = UsedText(folder_ + "/used", name_of(invited.base.model), body_key(invited, *terms));
        hooks.before_reading = [this] { has_read_for_masks_ = true; };
    }
    hooks.is_masked = terms.has_value();
    if (terms)
        hooks.write = [&](auto&... trained) {
            write_masked_body(trained..., *terms, {*masking_, invited.compared});
        };
    if (terms) hooks.reserved_bytes = masking_bytes(*terms);
    if (has_device(task))
        hooks.note_costs = [&](const Costs& costs) {
            own.costs = costs;
            own.costs_at = world_.unix_s();
        };
    task.kit = invited.kit->name.c_str(), task.body_path = body_path.c_str();
    bool gives_up = own.broken_readings >= MOST_BROKEN_READINGS;
    if (gives_up) {
        task.text_count = task.batch_count = task.held_out_count = 0;
        task.read = nullptr;
    }
    hidden_failure_ = train(task, invited, folder, runtime, cancellation_, std::move(hooks));
    if (gives_up) hidden_failure_ = "this turn's training was cut short twice, so it sent zeros";
    auto body = File::if_there(body_path);
    require(bool(body), LF_DAMAGED, "the update was deleted");
    own.update.digest = digest_of(*body, cancellation_);
    enter(invited.is_private() ? READING : "upload");  // No report may tell the wait from the work.
    if (invited.is_private()) world_.sleep(padding_s(world_.now_s() - began_reading_s_, left_to_read_s_));
}

/// The phone pays first, since whatever it does from here on could tell of its text.
void Visit::begin_reading(const Invited& invited, const std::optional<Terms>& terms) {
    account_.require_a_turn(invited, terms, true);
    chosen_->notes.broken_readings++;
    enter(READING);
    began_reading_s_ = world_.now_s(), left_to_read_s_ = chosen_->notes.deadline_at - world_.unix_s();
}

/// A comparison must not cost the phone its update, so it gets half of the time that the round has left.
void Visit::in_spare_time(const Invited& invited, const std::function<void(const Cancellation&)>& work) {
    Cancellation in_time([&] { cancellation_.check(), world_.check_deadline(); });
    double left_s = std::min(chosen_->notes.deadline_at - world_.unix_s(), invited.deadline_s);
    try {
        world_.within(invited.deadline_s ? left_s / 2 : invited.overdue_s, [&] { work(in_time); });
    } catch (const std::exception& cause) {
        if (status_of(cause) == LF_CANCELLED) throw;
    }
}

Manifest Visit::download_compared(Invited& invited, const VersionRef& ref, const Names& spared) {
    Manifest manifest = phone_.manifest(ref, invited.source, invited.compared_precision);
    manifest.assets.clear();
    phone_.download(ref, manifest, invited.source, spared);
    return manifest;
}

/// What scores the compared versions after training. A private turn fetches them now, and nothing once it has
/// read text. Any other holds one at a time.
TrainingHooks Visit::comparison(Invited& invited) {
    if (invited.compared.empty() || chosen_->notes.has_compared) return {};
    auto begin = [this] { chosen_->notes.has_compared = true, save(); };
    auto fetched = std::make_shared<std::vector<Manifest>>();
    if (invited.is_private())
        in_spare_time(invited, [&](const Cancellation&) {
            begin();
            Names spared = chosen_->kept_files();
            for (const VersionRef& ref : invited.compared)
                spared.merge(files_of(ref, fetched->emplace_back(download_compared(invited, ref, spared))));
        });
    TrainingHooks hooks;
    hooks.make_room = [this, fetched] { fetched->clear(), chosen_->folder.keep_only(chosen_->kept_files()); };
    hooks.compare = [this, &invited, fetched, begin](const Scorer& score) {
        in_spare_time(invited, [&](const Cancellation& in_time) {
            for (const Manifest& manifest : *fetched) score(manifest, in_time);
            if (invited.is_private()) return;
            begin();
            for (const VersionRef& ref : invited.compared)
                score(download_compared(invited, ref, chosen_->kept_files()), in_time);
        });
        chosen_->folder.keep_only(chosen_->kept_files());
    };
    return hooks;
}

Receipt Visit::upload(Invited& invited) {
    ModelNotes& own = chosen_->notes;
    note_stage("upload"), save_if_possible();
    std::shared_ptr<File> body;
    try {
        phone_.require_privacy(invited), phone_.require_masks(invited);
        std::optional<Terms> terms;
        if (own.training_files.count(invited.terms) || (account_.most && !invited.terms.empty()))
            terms.emplace(phone_.terms(invited, true));
        account_.require_a_turn(invited, terms, true);
        body = saved_body();
    } catch (const Failure&) {  // The disk fails, or the app has become stricter since it made the update.
        if (auto receipt = phone_.receipt(own.update)) return *receipt;
        throw;
    }
    if (body) return phone_.upload(invited, own.profile, own.update, *body, [&] { save_if_possible(); });
    if (auto receipt = phone_.receipt(own.update)) return *receipt;
    own.invitation.clear();  // Other bytes could race with an earlier attempt.
    throw Failure(LF_DAMAGED, "the saved update is damaged, so this round goes on without it");
}

/// Null if it is damaged.
std::shared_ptr<File> Visit::saved_body() try {
    std::shared_ptr<File> body;
    read_replaceable(chosen_->body_path(), [&] {
        body = File::if_there(chosen_->body_path());
        if (body && digest_of(*body, cancellation_) != chosen_->notes.update.digest) body = nullptr;
    });
    return body;
} catch (const Failure& failure) {
    if (failure.status != LF_DAMAGED) throw;
    return nullptr;
}

void Visit::end(lf_status status, const std::string& reason) noexcept try {
    Kept& kept = notes_.kept;
    has_failed_ = status != LF_OK && status != LF_NOT_NOW && reason != "stale";
    if (is_anothers_folder()) return;
    // A turn that was cut short is later found to be stale, and the first cause says more.
    bool is_news = status != LF_NOT_NOW && (reason != "stale" || kept.last_turn.outcome.empty());
    bool was_reading = notes_.stage == READING;
    is_news &= !(was_reading && may_pass(status));
    if (was_reading && status == LF_CANCELLED) chosen_->notes.broken_readings--;
    bool may_be_of_text = was_reading || (has_read_for_masks_ && status == LF_RUNTIME);
    std::string outcome = may_be_of_text ? "finished" : outcome_of(status, reason);
    if (is_news)
        kept.last_turn = {outcome, outcome == "finished" ? "" : notes_.stage, notes_.app, model_in_turn()};
    notes_.follow_the_date(world_.unix_s());
    bool has_tried = !std::exchange(notes_.stage, "").empty() && status != LF_CANCELLED;
    // Giving way tells a server no more than the missing upload has.
    if (has_tried && chosen_ && status != LF_OK && status != LF_NOT_NOW && !was_reading)
        chosen_->notes.gives_way = true;
    else if (has_tried)
        end_giving_way();
    if (chosen_ && !may_pass(status)) chosen_->notes.invitation.clear();
    for (auto& [name, each] : shelves_) each.tidy();
    try {
        save();
    } catch (const Failure& failure) {
        if (is_disk_full(failure) && give_up_training_files()) save();
    }
} catch (const std::exception&) {  // The older notes are still true, and the next call asks the servers.
}

double Visit::next_turn_s() const {
    double wait_s = shelves_.empty() ? 0 : INFINITY;
    for (const auto& [name, each] : shelves_) {
        if (each.has_turn()) return RESUME_S * (1 + world_.draw());
        double own_s = due_at(each) - world_.unix_s();
        wait_s = std::min(wait_s, own_s <= 0 && passed_over_.count(name) ? AFTER_FAILURE_S : own_s);
    }
    return std::max(wait_s, has_failed_ ? AFTER_FAILURE_S * (1 + world_.draw()) : 0);
}

Visit::Released Visit::release(const std::string& model, const std::string& precision) {
    Shelf& place = shelf(model);
    ModelNotes& own = place.notes;
    Release release = phone_.release(model);
    while (true) try {
            return fetch_release(place, release, precision.empty() ? release.precision() : precision);
        } catch (const Failure& failure) {
            if (!is_disk_full(failure)) throw;
            if (give_up_training_files()) continue;
            end_dead_turns();
            if (!give_up_training_files()) fail_for_room(own);
        }
}

/// Those that have yet to train, and whose round is over.
void Visit::end_dead_turns() {
    for (auto& [name, own] : notes_.models) try {
            if (!own.invitation.empty() && own.update.digest.empty() &&
                !is_live(phone_.servers, phone_.anchor, own.update.ticket))
                own.invitation.clear();
        } catch (const Verdict& verdict) {
            if (verdict.status == LF_REFUSED) own.invitation.clear();
        }
}

void Visit::fail_for_room(const ModelNotes& own) {
    give_up_coming_releases(), save_if_possible();
    require(!own.earlier_release_files.empty(), LF_DISK, "the disk has no room for the release");
    throw Failure(LF_DISK,
                  "the disk has no room for a release beside the two that the app may be using. Once it uses "
                  "the later one, it should call lf_drop_releases_before");
}

void Visit::drop_releases_before(const std::string& model, uint64_t files_id) {
    require(!is_anothers_folder(), LF_BAD_ARGUMENT, "the folder is another cluster's");
    Shelf& place = shelf(model);
    if (files_id != id_of(place.notes.release_files)) return;
    place.notes.earlier_release_files.clear();
    place.folder.keep_only(place.kept_files());  // First, since the notes may need the room.
    save();
}

Visit::Released Visit::fetch_release(Shelf& place, Release& release, const std::string& precision) {
    ModelNotes& own = place.notes;
    save();
    bool wants_runnable = precision == RUNNABLE;
    require(!wants_runnable || !release.runnable_signature.empty(), LF_UNSOUND,
            "no signature says whether the release has a runnable model");
    Manifest manifest = phone_.manifest(release.target, release.source, wants_runnable ? "float32" : precision);
    if (wants_runnable) manifest = manifest.with_only(release.runnable);
    Names names = files_of(release.target, manifest);
    if (std::exchange(own.coming_release_files, names) != names) save();
    place.folder.keep_only(place.kept_files());
    if (lacks_room(place, manifest)) fail_for_room(own);
    phone_.download(release.target, manifest, release.source, place.kept_files());
    for (const std::string& name : names) File::sync(place.folder.path_of(name));
    for (std::string path = place.path + "/files"; path != folder_; path.erase(path.rfind('/')))
        File::sync(path);
    if (names != own.release_files) own.earlier_release_files = std::exchange(own.release_files, names);
    save();
    place.folder.keep_only(place.kept_files());
    Released released{release.number, release.target.version, id_of(names), {}};
    released.paths.emplace_back("manifest", place.folder.path_of(release.target.manifest));
    for (const auto& [role, file] : manifest.files())
        released.paths.emplace_back(role, place.folder.path_of(file.name));
    return released;
}

}  // namespace layerfold
