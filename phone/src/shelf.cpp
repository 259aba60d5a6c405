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

}  // namespace

void make_folder(const std::string& path) {
    std::error_code error;
    std::filesystem::create_directories(path, error);
    require(!error, LF_DISK, "cannot create " + path + ": " + error.message());
}

Shelf::Shelf(const std::string& library_folder, const std::string& name, Notes& all,
             const Cancellation& cancellation)
    : name(name),
      path(name.empty() ? library_folder : library_folder + "/models/" + name),
      folder(path + "/files", cancellation),
      notes(own_part(all, name, folder)) {
    make_folder(path + "/files");
}

Names Shelf::kept_files() const {
    Names names = notes.training_files;
    for (const Names& more : {notes.coming_release_files, notes.release_files, notes.earlier_release_files})
        names.insert(more.begin(), more.end());
    return names;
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
