#include "shelf.h"

#include <cstdio>
#include <filesystem>

namespace layerfold {
namespace {

ModelNotes& own_part(Notes& notes, const std::string& name, const Folder& folder) {
    auto [place, is_new] = notes.models.try_emplace(name);
    // If there are files, their notes were lost, and any may be of a release that the app is using.
    if (is_new) place->second.release_files = folder.names();
    return place->second;
}

std::string key_of(const std::string& name, const Notes& notes) {
    auto holds_any = [&](const std::string& key) {
        if (!notes.models.count(key)) return false;
        const ModelNotes& own = notes.models.at(key);
        return !(own.invitation.empty() && own.training_files.empty() && own.coming_release_files.empty() &&
                 own.release_files.empty());
    };
    if (holds_any(name)) return name;
    for (const auto& [first, id] : notes.kept.seen.ids) {
        if (!scope_of(id).empty() || !(name.empty() || name == first)) continue;
        if (std::string other = name.empty() ? first : ""; holds_any(other)) return other;
    }
    return name;
}

}  // namespace

void make_folder(const std::string& path) {
    std::error_code error;
    std::filesystem::create_directories(path, error);
    require(!error, LF_DISK, "cannot create " + path + ": " + error.message());
}

Shelf::Shelf(const std::string& library_folder, const std::string& name, Notes& all,
             const Cancellation& cancellation)
    : name(name),
      key(key_of(name, all)),
      path(key.empty() ? library_folder : library_folder + "/models/" + key),
      folder(path + "/files", cancellation),
      notes(own_part(all, key, folder)) {
    make_folder(path + "/files");
}

Names Shelf::kept_files() const {
    Names names = notes.training_files;
    for (const Names& more : {notes.coming_release_files, notes.release_files, notes.earlier_release_files})
        names.insert(more.begin(), more.end());
    return names;
}

bool Shelf::give_up_training_files() {
    if (has_turn() && notes.update.digest.empty()) return false;
    Names had = std::exchange(notes.training_files, {});
    for (const std::string& file : had)  // An upload checks its terms again.
        if (has_turn() && file.find("-terms.") != file.npos) notes.training_files.insert(file);
    folder.keep_only(kept_files());
    return had != notes.training_files;
}

void Shelf::tidy() {
    if (!has_turn()) notes.update = {}, std::remove(body_path().c_str());
    std::remove((body_path() + ".partial").c_str());
    Names wanted = kept_files();
    for (const std::string& file : folder.names())
        if ((file.find("-manifest.") != file.npos || file.find("-terms.") != file.npos) &&
            !wanted.count(file))
            folder.remove(file);
}

}  // namespace layerfold
