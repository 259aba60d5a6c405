cmake_minimum_required(VERSION 3.18)
project(layerfold C CXX)

option(LAYERFOLD_SANITIZE "Build with ASan and UBSan, and with Clang the fuzzer too" OFF)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_C_VISIBILITY_PRESET hidden)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)

# Only headers: the app hands over its own runtime.
find_path(ONNXRUNTIME_INCLUDE onnxruntime_c_api.h PATH_SUFFIXES onnxruntime onnxruntime/core/session
          NO_CMAKE_FIND_ROOT_PATH REQUIRED)
find_path(JSON_INCLUDE nlohmann/json.hpp NO_CMAKE_FIND_ROOT_PATH REQUIRED)
find_path(XXHASH_INCLUDE xxhash.h NO_CMAKE_FIND_ROOT_PATH REQUIRED)
include_directories(SYSTEM ${ONNXRUNTIME_INCLUDE} ${JSON_INCLUDE} ${XXHASH_INCLUDE})

if(LAYERFOLD_SANITIZE)
  set(CMAKE_BUILD_TYPE None)
  add_compile_options(-O1 -g1 -D_GLIBCXX_ASSERTIONS -fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
endif()

# The Python package has the packed codes, and the list of the operators that a kit may use.
set(PACKAGE ${CMAKE_CURRENT_SOURCE_DIR}/../src/layerfold)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PACKAGE}/kit/operators.txt)
file(READ ${PACKAGE}/kit/operators.txt OPERATORS)
string(REGEX REPLACE "[A-Za-z0-9]+" "\"\\0\"," OPERATORS "${OPERATORS}")
file(CONFIGURE OUTPUT generated/operators.h CONTENT "constexpr std::string_view OPERATORS[] = {\n${OPERATORS}};\n")

file(GLOB SOURCES CONFIGURE_DEPENDS src/*.cpp)
add_library(core OBJECT ${SOURCES} ${PACKAGE}/protocol/_packing.c)
target_include_directories(core PUBLIC include src ${PACKAGE} ${CMAKE_CURRENT_BINARY_DIR}/generated)
target_compile_definitions(core PUBLIC _FILE_OFFSET_BITS=64 $<$<NOT:$<CXX_COMPILER_ID:GNU>>:VECTORISED=>)
# The codes must give every processor the same bytes. Everything else may fuse a multiply with an add.
target_compile_options(core PRIVATE -Wall -fno-math-errno -fno-trapping-math
                       $<IF:$<COMPILE_LANGUAGE:C>,-ffp-contract=off,-ffp-contract=fast>)

add_library(layerfold SHARED $<TARGET_OBJECTS:core>)
target_include_directories(layerfold PUBLIC include)
if(NOT APPLE)
  target_link_options(layerfold PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
endif()

add_executable(layerfold-train tools/train.cpp)
target_link_libraries(layerfold-train layerfold ${CMAKE_DL_LIBS})

if(LAYERFOLD_SANITIZE AND CMAKE_CXX_COMPILER_ID MATCHES Clang)
  target_compile_options(core PRIVATE -fsanitize=fuzzer-no-link)
  add_executable(fuzz-parsers fuzz/parsers.cpp)
  target_link_libraries(fuzz-parsers core -fsanitize=fuzzer)
endif()
